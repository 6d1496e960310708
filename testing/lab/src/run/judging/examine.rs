//! One look at the peers of a check: are they identical, is that what the rule makes of all that
//! they hold, and is it what the script expects?

use anyhow::{Result, ensure};
use tideline_core::{OpId, Role, graph::Cut};
use tideline_harness::remote::{Holdings, Members, Remote};

use super::checks::some_of;
use crate::{
    attack,
    run::{Run, parallel::in_parallel, people::token::Tokens},
    script::Check,
};

/// What one real peer shows its user.
#[derive(Debug)]
pub struct Screen {
    peer: String,
    text_hash: blake3::Hash,
    tokens: Tokens,
    has_attack_text: bool,
    members: Members,
}

impl Screen {
    fn of(remote: &Remote, dossier: OpId) -> Result<Self> {
        let text = remote.text(dossier)?;
        Ok(Self {
            peer: remote.name.clone(),
            text_hash: blake3::hash(text.as_bytes()),
            tokens: Tokens::of(&text),
            has_attack_text: attack::is_marked(&text),
            members: remote.members(dossier)?,
        })
    }
}

impl Run<'_> {
    /// Fails with what is wrong, or returns what is worth remarking on. The first look at a check
    /// fills in `first_held`.
    pub fn examine(&mut self, check: &Check, first_held: &mut Option<Cut>) -> Result<String> {
        let id = self.stage.case(&check.dossier).id();
        let listed = self.era.running(&check.peers);
        let holdings = in_parallel(&listed, |remote| remote.holdings(id, true))?;
        for (remote, holdings) in listed.iter().zip(&holdings) {
            self.learn(&check.dossier, remote, &holdings.tips)?;
        }
        let world = &self.stage.case(&check.dossier).world;
        let held = world.union(&self.stage.keys(&check.peers));
        ensure!(held.count(world.graph()) > 0, "none of the peers holds `{}`", check.dossier);
        let (members, outsiders) = self.members_and_outsiders(check, &held);

        let held_by_members = world.union(&self.stage.keys(&members));
        let first_held = first_held.get_or_insert_with(|| held_by_members.clone());
        let holdings = listed.iter().map(|remote| remote.name.clone()).zip(holdings);
        let holdings = Vec::from_iter(holdings.filter(|(name, _)| members.contains(name)));
        self.require_identical(check, &held_by_members, first_held, &holdings)?;
        for remote in &listed {
            if let Some(&due) = outsiders.get(&remote.name) {
                ensure!(
                    remote.awareness(id)? >= due,
                    "{} has not learnt of its removal",
                    remote.name
                );
            }
        }
        let outsiders = Vec::from_iter(outsiders.into_keys());

        // A removed peer's text stops where it was removed, so it speaks only if no member is listed.
        let judged = self.era.running(if members.is_empty() { &outsiders } else { &members });
        let screens = in_parallel(judged, |remote| Screen::of(&remote, id))?;
        if !members.is_empty() && self.era.attacks.is_empty() {
            let decided = blake3::hash(world.text(&held_by_members).as_bytes());
            nobody(
                &screens,
                |it| it.text_hash != decided,
                "the text is not the one that the rule gives",
            )?;
        }
        let mut remarks = self.require_expected(check, &screens)?;
        require_kept(check, id, &listed)?;
        self.require_twin(check, screens)?;
        if !outsiders.is_empty() {
            let outsiders = some_of(&outsiders);
            remarks
                .push(format!("not a member, and knows it, so its text stops there: {outsiders}"));
        }
        Ok(remarks.join("; "))
    }

    fn require_identical(
        &self,
        check: &Check,
        held: &Cut,
        first_held: &Cut,
        members: &[(String, Holdings)],
    ) -> Result<()> {
        let case = self.stage.case(&check.dossier);
        let (graph, view) = (case.world.graph(), case.world.seen(held));
        let decided = Some(view.digest().to_string());
        // A withholder goes on sending during a check, and even an edit that shows nothing changes the
        // digest. Whoever lacks only such edits has the same content, and the digest of what they hold.
        for (name, holdings) in members.iter().filter(|(_, it)| it.digest != decided) {
            let own = case.world.seen(&case.locate(&holdings.tips).0);
            ensure!(
                holdings.digest == Some(own.digest().to_string())
                    && own.digested_content() == view.digested_content(),
                "the state that the rule makes of all their work is not that of {name}"
            );
        }
        // An operation can count and leave the content as it was, as a withholder's later ones do.
        let owed = Vec::from_iter(first_held.tips(graph).into_iter().filter(|&op| view.counts(op)));
        for (name, holdings) in members {
            let (has, _) = case.locate(&holdings.tips);
            ensure!(
                owed.iter().all(|&op| has.contains(graph, op)),
                "an operation that counts has not reached {name}"
            );
            let (saved, is_all) = case.locate(&self.era.typists.acknowledged(&check.dossier, name));
            ensure!(is_all && held.covers(&saved), "an edit that {name} acknowledged is lost");
        }
        Ok(())
    }

    /// Returns the fates that were left open.
    fn require_expected(&self, check: &Check, screens: &[Screen]) -> Result<Vec<String>> {
        for mark in check.visible.iter() {
            nobody(screens, |it| !it.tokens.has(mark), &format!("`{mark}` is hidden"))?;
        }
        for mark in check.hidden.iter() {
            nobody(screens, |it| it.tokens.has(mark), &format!("`{mark}` is visible"))?;
        }
        for (name, &role) in &check.roles {
            let key = self.stage.key(name).to_string();
            let role = Option::from(role).map(Role::as_str);
            let differs = |it: &Screen| it.members.members.get(&key).map(String::as_str) != role;
            nobody(
                screens,
                differs,
                &format!("the role of {name} is not {}", role.unwrap_or("none")),
            )?;
        }
        nobody(
            screens,
            |it| check.attack_hidden && it.has_attack_text,
            "an attack's text is visible",
        )?;

        let is_shown = |mark: &String| screens.iter().any(|it| it.tokens.has(mark));
        let mut fates = Vec::new();
        for mark in check.agree.iter().chain(check.not_all.iter()) {
            let is_shown = is_shown(mark);
            nobody(
                screens,
                |it| it.tokens.has(mark) != is_shown,
                &format!("`{mark}` is hidden only"),
            )?;
            fates.push(format!("`{mark}` is {}", if is_shown { "visible" } else { "hidden" }));
        }
        let are_all_shown = !check.not_all.is_empty() && check.not_all.iter().all(is_shown);
        ensure!(!are_all_shown, "all of {} are visible", check.not_all.join(", "));
        Ok(fates)
    }

    fn require_twin(&mut self, check: &Check, screens: Vec<Screen>) -> Result<()> {
        let Some((twin, screen)) = check.twin.as_ref().zip(screens.into_iter().next()) else {
            return Ok(());
        };
        if let Some(first) = self.twins.get(twin) {
            ensure!(
                first.text_hash == screen.text_hash,
                "the text is not that of its twin `{twin}`"
            );
            ensure!(
                first.members == screen.members,
                "the roles are not those of its twin `{twin}`"
            );
        } else {
            self.twins.insert(twin.clone(), screen);
        }
        Ok(())
    }
}

fn require_kept(check: &Check, dossier: OpId, listed: &[Remote]) -> Result<()> {
    let (mut unread, mut peers) = (check.kept.to_vec(), listed.iter());
    while !unread.is_empty()
        && let Some(remote) = peers.next()
    {
        let excluded = Tokens::of(&remote.excluded_text(dossier)?);
        unread.retain(|mark| !excluded.has(mark));
    }
    ensure!(unread.is_empty(), "no peer lists as excluded: {}", some_of(&unread));
    Ok(())
}

/// Fails if any screen is wrong, and says on which peers.
fn nobody(screens: &[Screen], is_wrong: impl Fn(&Screen) -> bool, what: &str) -> Result<()> {
    let wrong = Vec::from_iter(screens.iter().filter(|it| is_wrong(it)).map(|it| it.peer.clone()));
    ensure!(wrong.is_empty(), "{what} on {}", some_of(&wrong));
    Ok(())
}
