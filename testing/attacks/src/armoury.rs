//! What an attacker holds, and what it works out once, before the first item.

use anyhow::Result;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{
    Anchor, Char, Deed, Dossier, Draft, Edit, Founding, Key, NextLinks, Op, Role, Setting, Signer,
    graph::Cut,
};
use tideline_sync::{Hello, Notice};

use super::{Attack, Base, FIRST_MARK, Plan, bombs, greeting};

/// How many edits of its own a withholder has to release.
const MOST_WITHHELD: u64 = 1000;

pub(super) struct Armoury {
    pub signer: Signer,
    pub plan: Plan,
    pub dossier: Dossier,
    /// The version that items are signed on, and that targets need in order to take them.
    pub base: Cut,
    pub links: NextLinks,
    /// The root of the first document. All hangs from there: siblings by the thousand, and no word split.
    pub anchor: Anchor,
    pub hellos: Vec<Hello>,
    /// Backdated revocations, to be sent ahead of their past as well as with it.
    pub notices: Vec<Notice>,
    pub bombs: Vec<Vec<u8>>,
}

impl Armoury {
    pub fn new(signer: Signer, mut dossier: Dossier, mut holds: Cut, plan: Plan) -> Result<Self> {
        let id = dossier.id();
        if holds.branches().next().is_none() {
            dossier = Dossier::create(Founding::sole(signer.key(), [0; 32]), &signer, 0)?;
            holds = dossier.graph().whole();
        }
        let base = match &plan.attack {
            Attack::Fork { base, .. }
            | Attack::BackdateRevoke { base, .. }
            | Attack::Puppets { base } => match base {
                Base::Present => holds,
                Base::Pin(pin) => pin.clone(),
                Base::Anywhere => before_removal(&dossier, signer.key(), holds),
            },
            _ => holds,
        };
        let hellos = greeting::hellos(&signer, id, &dossier);
        let links = dossier.at(base.clone()).next_links(signer.key());
        let (anchor, notices, bombs) = (Anchor::after(0), Vec::new(), Vec::new());
        let mut armoury =
            Self { signer, plan, dossier, base, links, anchor, hellos, notices, bombs };
        if !matches!(armoury.plan.attack, Attack::Demand | Attack::Bombs) {
            armoury.get_named()?;
            armoury.anchor = Anchor::after(armoury.root()?);
        }
        match armoury.plan.attack.clone() {
            Attack::Withhold { writes, .. } => armoury.write_withheld(writes)?,
            Attack::BackdateRevoke { who, grind, .. } => {
                who.into_iter().try_for_each(|who| armoury.revoke(who, grind))?
            }
            Attack::Bombs => armoury.bombs = bombs::frames()?,
            _ => {}
        }
        Ok(armoury)
    }

    /// Dice that depend only on the plan's seed and on `purpose`.
    pub fn dice(&self, purpose: &[u8]) -> ChaCha8Rng {
        let material = [&self.plan.seed.to_le_bytes()[..], &self.signer.key().0, purpose];
        ChaCha8Rng::from_seed(blake3::hash(&material.concat()).into())
    }

    /// Only named keys sign, so an attacker who lacks the role for its attack forges a grant of it.
    /// Targets are then sent a bad signature, and operations that rest on it.
    fn get_named(&mut self) -> Result<()> {
        let (me, graph) = (self.signer.key(), self.dossier.graph());
        let needed = match self.plan.attack {
            Attack::Puppets { .. } | Attack::BackdateRevoke { .. } => Role::Admin,
            _ => Role::Editor,
        };
        let seats = graph.ledger().seats_of(me).iter().filter(|seat| seat.role >= needed);
        let mut grants = seats.map(|seat| graph.op_of(seat.grant));
        let grant = match grants.find(|&grant| self.base.contains(graph, grant)) {
            Some(grant) => grant,
            None => {
                let mut draft = self.dossier.draft();
                let grant = forge_grant(&mut draft, me)?;
                draft.seal(|graph, op| Some(self.signer.prove(graph.id(op), 0)))?.commit();
                self.base.insert(self.dossier.graph(), grant);
                grant
            }
        };
        // An honest author leaves out a grant that did not pass.
        let NextLinks { last_edit, basis, claims, .. } = &mut self.links;
        if needed == Role::Admin && !basis.contains(&grant) {
            basis.push(grant);
        }
        if last_edit.is_none() && claims.is_empty() {
            claims.push(grant);
        }
        Ok(())
    }

    fn root(&mut self) -> Result<Char> {
        if let Some(document) = self.dossier.at(self.base.clone()).documents().first() {
            return Ok(document.root);
        }
        let op = self.commit(&Edit::NewDocument { name: "notes".into() })?;
        Ok(self.dossier.graph().chars_of(op).start)
    }

    /// Each edit is sealed by itself, so that it can be released by itself.
    fn write_withheld(&mut self, writes: u64) -> Result<()> {
        let mut dice = self.dice(b"withheld");
        let (document, _) = self.dossier.graph().origin(self.anchor.char);
        for nth in 0..self.plan.count.min(MOST_WITHHELD) {
            let edit = if nth < writes {
                Edit::Insert { anchor: self.anchor, text: marks(&mut dice, 1) }
            } else {
                Edit::Set { replaces: None, setting: Setting::DocumentDeleted(document, false) }
            };
            self.commit(&edit)?;
        }
        Ok(())
    }

    fn commit(&mut self, edit: &Edit) -> Result<Op> {
        let mut author = self.dossier.author_on(self.links.clone(), &self.signer, 0);
        let op = author.edit(edit)?;
        author.seal()?.commit();
        self.base.insert(self.dossier.graph(), op);
        self.links.seen.insert(self.dossier.graph(), op);
        self.links = NextLinks {
            last_edit: Some(op),
            after: Vec::new(),
            waived: Vec::new(),
            claims: Vec::new(),
            ..self.links.clone()
        };
        Ok(op)
    }

    /// The variants differ in which needless permission operations they also link.
    fn revoke(&mut self, who: Key, grind: u32) -> Result<()> {
        let graph = self.dossier.graph();
        let mut dice = self.dice(&who.0);
        let act = self.dossier.at(self.base.clone()).plan_removal(self.signer.key(), who, None);
        let deed =
            act.ok().and_then(|mut act| act.deeds.pop()).unwrap_or(Deed::Revoke(who, Vec::new()));
        let permissions = graph.ledger().entries().map(|entry| graph.op_of(entry));
        let needless = Vec::from_iter(
            permissions
                .filter(|&op| self.base.contains(graph, op) && !self.links.basis.contains(&op)),
        );
        // Working out what a revocation links walks the whole history, so that is done once.
        let mut author = self.dossier.author_on(self.links.clone(), &self.signer, 0);
        let plain = author.deed(&deed)?;
        let after = author.graph().piece(plain).after().to_vec();
        let mut lowest_id = author.graph().id(plain);
        let mut lowest = self.links.clone();
        drop(author);
        for _ in 1..grind {
            let (mut links, mut draft) = (self.links.clone(), self.dossier.draft());
            let extra = dice.random_range(1..=8);
            links.basis.extend(needless.choose_multiple(&mut dice, extra));
            let NextLinks { last_permission: prev, basis, .. } = &links;
            let op = draft.deed(self.signer.key(), *prev, basis, &after, &deed)?;
            if draft.graph().id(op) < lowest_id {
                lowest_id = draft.graph().id(op);
                lowest = links;
            }
        }
        let mut author = self.dossier.author_on(lowest, &self.signer, 0);
        let op = author.deed(&deed)?;
        author.seal()?.commit();

        let graph = self.dossier.graph();
        graph.add_provable_history(&mut self.base, [op]);
        self.notices.extend(graph.entry_of(op).and_then(|entry| Notice::of(graph, entry)));
        self.links.last_permission = Some(op);
        self.links.basis = vec![op];
        Ok(())
    }
}

/// Drafts a grant of admin to `who` in the name of the creator, whose key the attacker lacks.
pub(super) fn forge_grant(draft: &mut Draft, who: Key) -> Result<Op> {
    let create = Op(0);
    let creator = draft.graph().author(create);
    Ok(draft.deed(creator, None, &[create], &[create], &Deed::Grant(who, Role::Admin))?)
}

/// Text that [shows](super::is_marked) where it came from, and does not compress.
pub(super) fn marks(dice: &mut impl Rng, chars: u32) -> String {
    let mark = |_| char::from_u32(dice.random_range(FIRST_MARK..=char::MAX.into()));
    (0..chars).filter_map(mark).collect()
}

fn before_removal(dossier: &Dossier, who: Key, holds: Cut) -> Cut {
    let (graph, view) = (dossier.graph(), dossier.at(holds.clone()));
    let revocations = graph.ledger().revocations_of(who).iter();
    let first = revocations.copied().find(|&revocation| view.roster().stands(revocation));
    first.map_or(holds, |revocation| graph.past(graph.op_of(revocation)))
}
