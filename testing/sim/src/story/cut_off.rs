//! Members who are cut off, by a notice whose content never comes or by a colleague's damaged disk.
//!
//! That may keep a member from converging only while people are told of it, and one step must end it.

use anyhow::{Result, bail, ensure};
use tideline_core::{
    Act, ActError, Deed, Dossier, Key, Op, Role, View, Voter,
    graph::Cut,
    rule::{Entry, Roster},
};

use super::{HONEST, Story};
use crate::laptop::Laptop;

/// Whoever is let back in may bring word of another lost removal, which then needs its own step.
const MOST_ROUNDS: usize = 4;

impl Story {
    /// The members who are owed convergence with nobody's help. Those are all whom the members' pooled
    /// notices do not remove, unless each colleague who could serve them has rightly barred them.
    pub(super) fn served_members<'a>(&self, all: &Dossier, among: &[&'a str]) -> Vec<&'a str> {
        let mut members = self.members(all, among);
        let pooled = self.roster_with_notices(all, &members);
        members.retain(|name| pooled.role(self.key(name)).is_some());
        let must_serve = |from: &str, to: &str| from == to || !self.has_rightly_barred(from, to);
        let (mut served, mut doubted): (Vec<&str>, Vec<&str>) =
            members.iter().partition(|to| members.iter().all(|from| must_serve(from, to)));
        while let Some(next) =
            doubted.iter().position(|to| served.iter().any(|from| must_serve(from, to)))
        {
            served.push(doubted.remove(next));
        }
        members.into_iter().filter(|name| served.contains(name)).collect()
    }

    /// Takes the step that each alert calls for, after which every member must converge. Returns how
    /// many stay cut off, which they may only if nobody honest has a step to take.
    pub(super) fn let_members_back_in(&mut self) -> Result<usize> {
        for _ in 0..MOST_ROUNDS {
            let all = self.pool_within_reach()?;
            let (members, served) =
                (self.members(&all, &HONEST), self.served_members(&all, &HONEST));
            let cut_off = Vec::from_iter(members.into_iter().filter(|it| !served.contains(it)));
            self.check_that_all_are_told(&served, &cut_off)?;
            let mut has_acted = self.accept_losses()?;
            for name in &cut_off {
                has_acted |= self.let_back_in(name, &all)?;
            }
            if !has_acted && !cut_off.is_empty() {
                has_acted = self.contest(&all, &cut_off)?
                    || self.supersede_lost_charter()?
                    || self.appoint_admin()?;
            }
            if !has_acted {
                self.check_that_no_step_is_left(&all, &cut_off)?;
                return Ok(cut_off.len());
            }
            self.heal(&HONEST)?;
            let all = self.pool_within_reach()?;
            self.check_convergence(&all, &self.served_members(&all, &HONEST))?;
        }
        bail!("members are still cut off after {MOST_ROUNDS} rounds of steps")
    }

    /// The rule applied to all that is pooled, and to the notices of these people. No exchange among
    /// them could bring the content of a notice that is not in the pool.
    fn roster_with_notices(&self, all: &Dossier, people: &[&str]) -> Roster {
        let mut ledger = all.graph().ledger().clone();
        for notice in people.iter().flat_map(|name| self.laptop_of(name).replica.notices()) {
            _ = ledger.insert(notice.permission.clone());
        }
        Roster::decide(&ledger)
    }

    /// Whether `from` says that `to` is barred, and still lacks a removal from a time when `to` was out.
    fn has_rightly_barred(&self, from: &str, to: &str) -> bool {
        let to = self.key(to);
        self.laptop_of(from).replica.barred().contains(&to)
            && self.lost_removals_of(from).iter().any(|loss| !loss.members.contains(&to))
    }

    /// Every member who is served must be told of each who is not, by a notice or a bar.
    fn check_that_all_are_told(&self, served: &[&str], cut_off: &[&str]) -> Result<()> {
        for (name, other) in served.iter().flat_map(|it| cut_off.iter().map(move |to| (it, to))) {
            let (laptop, key) = (self.laptop_of(name), self.key(other));
            let is_told = laptop.dossier().permissions().unsettled().any(|who| who == key)
                || laptop.replica.barred().contains(&key);
            ensure!(is_told, "{name} is not told that {other} is cut off");
        }
        Ok(())
    }

    /// Says whether anyone had barred a member.
    fn accept_losses(&mut self) -> Result<bool> {
        let has_bars = self.fleet.laptops().values().any(|it| !it.replica.barred().is_empty());
        if has_bars {
            let now = self.fleet.now;
            self.steps.push(format!("{now:6} everyone accepts their losses"));
            for name in HONEST {
                self.laptop(name)?.replica.accept_loss(now);
                self.laptop(name)?.replica.lift_bars(now);
            }
        }
        Ok(has_bars)
    }

    /// Has an admin who is alerted give someone their role again. Says whether there was one.
    fn let_back_in(&mut self, name: &str, all: &Dossier) -> Result<bool> {
        let who = self.key(name);
        let is_admin = |admin: &&str| {
            let (laptop, key) = (self.laptop_of(admin), self.key(admin));
            let views = [laptop.dossier().now(), all.now()];
            laptop.replica.is_complete()
                && views.iter().all(|it| it.require(key, Role::Admin).is_ok())
        };
        let is_alerted =
            |admin: &&str| self.laptop_of(admin).dossier().permissions().roster.role(who).is_none();
        let admin = HONEST.into_iter().filter(is_admin).find(is_alerted);
        let (Some(admin), Some(role)) = (admin, all.roster().role(who)) else { return Ok(false) };
        let now = self.fleet.now;
        self.steps.push(format!("{now:6} {admin} lets {name} back in"));
        let laptop = self.laptop(admin)?;
        laptop.act(now, |view, by| view.plan_grant(by, who, role))?;
        ensure!(laptop.dossier().permissions().roster.role(who) == Some(role), "that was in vain");
        Ok(true)
    }

    /// Has someone contest who is cut off, or is an admin only by a notice. Says whether anyone won.
    fn contest(&mut self, all: &Dossier, cut_off: &[&str]) -> Result<bool> {
        let can_contest = |name: &&str| {
            let (laptop, key) = (self.laptop_of(name), self.key(name));
            let is_unsettled = cut_off.contains(name)
                || self.is_admin_by_access(name) && all.roster().role(key) < Some(Role::Admin);
            let has_tried = self.steps.iter().any(|it| it.ends_with(&format!("{name} contests")));
            is_unsettled
                && !has_tried
                && laptop.replica.is_complete()
                && laptop.dossier().now().plan_contest(key).is_ok()
        };
        for name in Vec::from_iter(HONEST.into_iter().filter(can_contest)) {
            let now = self.fleet.now;
            self.steps.push(format!("{now:6} {name} contests"));
            let laptop = self.laptop(name)?;
            laptop.act(now, |view, by| view.plan_contest(by))?;
            // A trustee may contest anything, but wins only with the others' votes.
            if laptop.dossier().now().require(laptop.key(), Role::Admin).is_ok() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Has the first trustee who can do so vote to repeat a lost charter that seats an honest admin.
    /// Says whether there was one.
    fn supersede_lost_charter(&mut self) -> Result<bool> {
        let plan = |view: &View, by| view.voter(by).supersede_lost_charter();
        let can_vote = |name: &&str| {
            let laptop = self.laptop_of(name);
            laptop.replica.is_complete() && plan(&laptop.dossier().now(), laptop.key()).is_ok()
        };
        let has_admin = HONEST.iter().any(|name| self.is_admin_by_access(name));
        let admins_first = HONEST.into_iter().filter(|name| self.is_admin_by_access(name));
        let voter = admins_first.chain(HONEST).find(can_vote).filter(|_| has_admin);
        let (Some(name), now) = (voter, self.fleet.now) else { return Ok(false) };
        self.steps.push(format!("{now:6} {name} votes to repeat the lost charter"));
        let laptop = self.laptop(name)?;
        loop {
            let act = plan(&laptop.dossier().now(), laptop.key())?;
            laptop.sign(now, |author| author.act(&act).map(drop))?;
            if act.endorses || matches!(act.deeds[..], [Deed::Endorse(_)]) {
                return Ok(true);
            }
        }
    }

    /// Has the trustees take turns to do as their alerts say where there is no admin, for as long as any
    /// has a step. Nobody is given a bundle in the first round, and a quorum who are members must succeed in
    /// it. Says whether any voted.
    fn appoint_admin(&mut self) -> Result<bool> {
        let (before, is_up_to_members) = (self.steps.len(), self.could_members_appoint()?);
        for (turn, name) in HONEST.repeat(MOST_ROUNDS).into_iter().enumerate() {
            if turn == HONEST.len() && is_up_to_members {
                ensure!(!self.could_members_appoint()?, "a quorum of members needs a second turn");
            }
            if turn >= HONEST.len() {
                self.give_bundle_for_vote(name)?;
            }
            let (now, laptop) = (self.fleet.now, self.laptop(name)?);
            let (key, view) = (laptop.key(), laptop.dossier().now());
            if !laptop.replica.is_complete() || !view.may_appoint_for_quorum(key) {
                continue;
            }
            let (permissions, end) = (view.permissions(), view.graph().end());
            let repair = dropping_unnamed(&view, key, |voter| voter.supersede_lost_charter());
            let motion = permissions.leading_appointment().map(|it| view.motion_to_offer(key, it));
            let motion = match (repair, motion) {
                (Ok(act), _) => {
                    laptop.sign(now, |author| author.act(&act).map(drop))?;
                    None
                }
                (_, Some(motion)) => permissions.op_of(motion),
                (_, None) => {
                    let act = view.plan_grant(key, key, Role::Admin)?;
                    laptop.sign(now, |author| author.act(&act).map(drop))?;
                    Some(Op(laptop.dossier().graph().end().0 - 1))
                }
            };
            if let Some(motion) = motion {
                _ = laptop.act(now, |view, by| dropping_unnamed(view, by, |it| it.vote(motion)));
            }
            if laptop.dossier().graph().end() > end {
                self.steps.push(format!("{now:6} {name} votes for a new admin"));
                self.heal(&HONEST)?;
            }
        }
        Ok(self.steps.len() > before)
    }

    /// Does as the alert asks of a colleague, if a trustee has only word of what they are to vote for.
    fn give_bundle_for_vote(&mut self, name: &str) -> Result<()> {
        let (now, view) = (self.fleet.now, self.laptop_of(name).dossier().now());
        let (key, permissions) = (self.key(name), view.permissions());
        let motion = permissions.leading_appointment().map(|it| view.motion_to_offer(key, it));
        let is_needed =
            |&it: &Entry| permissions.op_of(it).is_none() && view.may_appoint_for_quorum(key);
        let Some(id) = motion.filter(is_needed).map(|it| permissions.ledger.id(it)) else {
            return Ok(());
        };
        let mut graphs = HONEST.into_iter().map(|it| self.laptop_of(it).dossier().graph());
        let Some(graph) = graphs.find(|it| it.ledger().find(id).is_some()) else { return Ok(()) };
        for pack in graph.packs(&mut Cut::default(), &graph.whole())? {
            self.laptop(name)?.replica.import(&pack, now)?;
        }
        self.steps.push(format!("{now:6} {name} is given a bundle"));
        Ok(())
    }

    /// Members stay cut off only where the step is up to someone hostile. A notice means what its
    /// operation means, and an operation can leave a dossier with only hostile admins, or with no admin
    /// and too few honest trustees. Then nobody honest could undo it if it had arrived whole, either.
    /// An admin whose only grant is a notice can sign nothing, and so is none.
    fn check_that_no_step_is_left(&self, all: &Dossier, cut_off: &[&str]) -> Result<()> {
        if cut_off.is_empty() {
            return Ok(());
        }
        for name in HONEST {
            let mut seats = all.graph().ledger().seats_of(self.key(name)).iter();
            let can_sign = seats.any(|seat| seat.role == Role::Admin);
            ensure!(!(can_sign && self.is_admin_by_access(name)), "the admin {name} has no step");
        }
        let roster = self.roster_with_notices(all, &self.members(all, &HONEST));
        ensure!(!self.could_appoint(&roster, &HONEST), "the trustees could not appoint an admin");
        Ok(())
    }

    /// Whether there is no admin, and the honest trustees who are members are a quorum.
    fn could_members_appoint(&self) -> Result<bool> {
        let all = self.pool_within_reach()?;
        let roster = self.roster_with_notices(&all, &self.members(&all, &HONEST));
        let is_member = |name: &&str| roster.role(self.key(name)).is_some();
        Ok(self.could_appoint(&roster, &Vec::from_iter(HONEST.into_iter().filter(is_member))))
    }

    /// Whether there is no admin, and the trustees among these people are a quorum.
    fn could_appoint(&self, roster: &Roster, people: &[&str]) -> bool {
        let can_vote = |name: &&&str| {
            roster.trustees().contains(&self.key(name))
                && self.laptop_of(name).replica.is_complete()
        };
        roster.members().all(|(_, role)| role != Role::Admin)
            && people.iter().filter(can_vote).count() >= roster.quorum() as usize
    }

    fn is_admin_by_access(&self, name: &str) -> bool {
        let laptop = self.laptop_of(name);
        let role = laptop.dossier().permissions().roster.role(laptop.key());
        laptop.replica.is_complete() && role == Some(Role::Admin)
    }

    pub(super) fn laptop_of(&self, name: &str) -> &Laptop {
        &self.fleet.laptops()[&self.key(name)]
    }
}

/// Plans a vote as an alert's step does, which names for dropping whatever a plain yes may not decide.
fn dropping_unnamed(
    view: &View,
    by: Key,
    plan: impl Fn(&Voter) -> Result<Act, ActError>,
) -> Result<Act, ActError> {
    let mut voter = view.voter(by);
    loop {
        match plan(&voter) {
            Err(ActError::UnnamedDrops(motions) | ActError::Undecided(motions)) => {
                voter = voter.dropping(&motions)?;
            }
            outcome => return outcome,
        }
    }
}
