//! Passing on and adding to work that is set aside.
//!
//! Work is set aside long before it uses up its sponsor's allowance, and colleagues must still come to hold
//! all that fits that. A session serves and admits only what is loaded, so such work is brought back for
//! a member who lacks it or has set aside something else of it, and for an author who may have more.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Key, Log, Permissions, Role,
    graph::{Graph, Name},
};

use super::manifest::{Manifest, Part};
use crate::{
    Access, Disk, Event, Replica, Tips,
    admission::{Account, allowance_bytes},
    limits,
};

impl Manifest {
    /// The parts of those sponsors whose work here is all within the allowances.
    fn within_allowance(&self) -> impl Iterator<Item = &Part> {
        let (mut totals, mut beyond) = (BTreeMap::<_, (usize, u64)>::new(), BTreeSet::new());
        for &Part { tip, author, sponsor, bytes, .. } in &self.parts {
            let account =
                if author == sponsor { Account::Own(author) } else { Account::PuppetsOf(sponsor) };
            let total = totals.entry((account, tip.log)).or_default();
            *total = (total.0 + 1, total.1 + bytes);
            if total.0 > limits::ALLOWANCE_BRANCHES || total.1 > allowance_bytes(account, tip.log) {
                beyond.insert(sponsor);
            }
        }
        self.parts.iter().filter(move |part| !beyond.contains(&part.sponsor))
    }

    /// Those of them whose sponsors may still hand over more.
    fn with_room(&self) -> impl Iterator<Item = &Part> {
        self.within_allowance().filter(|part| !self.overdrawn.contains(&part.sponsor))
    }

    /// The sponsors of whose excluded work no more can be admitted to `graph`, because they have used up
    /// their allowance or what they have used of it is not loaded.
    pub(crate) fn sponsors_without_room(&self, graph: &Graph) -> BTreeSet<Key> {
        let with_room = BTreeSet::from_iter(self.with_room().map(|part| part.sponsor));
        let lacks_room =
            |it: &&Part| !with_room.contains(&it.sponsor) || graph.locate(&it.tip).is_none();
        self.parts.iter().filter(lacks_room).map(|part| part.sponsor).collect()
    }

    /// Where the work now ends that may still grow, for [`Tips::set_aside`].
    pub(crate) fn open_ends(&self, graph: &Graph) -> Vec<Name> {
        let end = |op| graph.name(graph.branch(graph.position(op).0).tip());
        let ends = self.with_room().map(|part| graph.locate(&part.tip).map_or(part.tip, end));
        BTreeSet::from_iter(ends).into_iter().take(limits::SET_ASIDE_TIPS).collect()
    }

    /// The tips that `graph` lacks of the work that colleagues would keep, as bytes for a digest.
    pub(crate) fn owed_tips(&self, graph: &Graph) -> Vec<u8> {
        let mut bytes = Vec::new();
        let tips = BTreeSet::from_iter(self.within_allowance().map(|part| part.tip));
        tips.iter().filter(|tip| graph.locate(tip).is_none()).for_each(|it| it.encode(&mut bytes));
        bytes
    }
}

impl Part {
    pub(super) fn is_in_log_of(&self, name: &Name) -> bool {
        (self.tip.author, self.tip.log) == (name.author, name.log)
    }
}

impl<D: Disk> Replica<D> {
    /// Whether an operation is here, loaded or set aside. Of work that is set aside, only the tips are known. What
    /// lies short of one is taken to be among it, unless its author may edit, and so may have begun a new branch.
    pub fn holds(&self, name: &Name) -> bool {
        let may_edit =
            |author| self.dossier.permissions().roster.role(author) >= Some(Role::Editor);
        self.dossier.graph().locate_pinned(name).is_some()
            || self.manifest().reaches(name, may_edit)
    }

    /// Whether an operation that is not here may count, since its author is unknown, may edit, or may contest.
    pub fn may_count(&self, name: &Name) -> bool {
        let Permissions { ledger, roster, .. } = self.dossier.permissions();
        let mut authors = ledger.named_like(name.author).peekable();
        let may_sign = |who| match name.log {
            Log::Edits => roster.role(who) >= Some(Role::Editor),
            Log::Permissions => self.is_worth_dialling(who),
        };
        authors.peek().is_none() || authors.any(may_sign)
    }

    /// Takes a partner's tips, and asks for the work that is set aside if either of us has more of it.
    pub(crate) fn compare_set_aside(&mut self, peer: Key, tips: &Tips) {
        let (manifest, graph) = (self.manifest(), self.dossier.graph());
        let is_absent = |part: &&Part| graph.locate(&part.tip).is_none();
        let is_lacking = |part: &Part| {
            !tips.no_room_for.contains(&part.sponsor)
                && !tips.set_aside.contains(&part.tip)
                && tips
                    .names
                    .as_ref()
                    .is_some_and(|held| !held.names.iter().any(|it| it.stands_for(&part.tip)))
        };
        let ours = manifest.open_ends(graph);
        let differs = |part: &Part| {
            let [ours, theirs] = [&ours[..], &tips.set_aside]
                .map(|ends| Vec::from_iter(ends.iter().filter(|end| part.is_in_log_of(end))));
            !theirs.is_empty() && ours != theirs
        };
        if self.access(peer) == Access::Member
            && (manifest.within_allowance().filter(is_absent).any(is_lacking)
                || manifest.with_room().filter(is_absent).any(differs))
        {
            self.events.push_back(Event::SetAsideWanted(peer));
        } else {
            self.handle_lost_tips(peer, &tips.lost);
        }
    }

    /// Takes word that `sender` has these operations to hand over, or work that builds on them. If that may go
    /// on from work that is set aside and has left room, or add their own to someone else's that is within
    /// its allowance, this asks for that work and says so.
    pub fn expect_more_of_set_aside(&mut self, sender: Key, names: &[Name]) -> bool {
        let (graph, manifest) = (self.dossier.graph(), self.manifest());
        let is_touched = |part: &Part| {
            graph.locate(&part.tip).is_none()
                && names.iter().any(|name| part.is_in_log_of(name) && graph.locate(name).is_none())
        };
        let is_member = self.access(sender) == Access::Member;
        let may_grow =
            manifest.with_room().any(|it| (is_member || it.author == sender) && is_touched(it));
        let has_own = |name: &Name| sender.0.starts_with(&name.author) && !self.holds(name);
        let is_built_on =
            manifest.within_allowance().any(|it| it.sponsor != sender && is_touched(it))
                && self.dossier.permissions().ledger.names(sender)
                && names.iter().any(has_own);
        self.events.extend((may_grow || is_built_on).then_some(Event::SetAsideWanted(sender)));
        may_grow || is_built_on
    }

    /// The tips of the work that is set aside and not loaded, and that colleagues would keep.
    pub fn tips_set_aside(&self) -> Vec<Name> {
        let tips = self.manifest().within_allowance().map(|part| part.tip);
        tips.filter(|tip| self.dossier.graph().locate(tip).is_none())
            .take(limits::SET_ASIDE_TIPS)
            .collect()
    }

    /// Whether an excluded operation would surely be taken, since none of its log is set aside and nobody's is declined.
    pub fn has_room_for_excluded(&self, name: &Name) -> bool {
        self.no_room_for.is_empty() && !self.manifest().parts.iter().any(|it| it.is_in_log_of(name))
    }

    /// Asks for the work that is set aside, so that it can be left for colleagues.
    pub fn want_set_aside(&mut self) {
        self.events.push_back(Event::SetAsideWanted(self.owner()));
    }

    /// Notes that a sponsor's work was declined for their allowance. If all of it was loaded, the next
    /// manifest says so, and it is not loaded again in the hope of more.
    pub(crate) fn note_overdrawn(&mut self, sponsor: Key) {
        let manifest = &mut self.set_aside.manifest;
        if !manifest.sponsors_without_room(self.dossier.graph()).contains(&sponsor)
            && !manifest.overdrawn.contains(&sponsor)
        {
            manifest.overdrawn.push(sponsor);
            self.set_aside.is_rewrite_due |= manifest.parts.iter().any(|it| it.sponsor == sponsor);
        }
    }

    /// Forgets whose work has been declined, but for what follows from the manifest.
    pub(crate) fn review_allowances(&mut self) {
        let sponsors = self.manifest().sponsors_without_room(self.dossier.graph());
        self.no_room_for = sponsors.into_iter().take(limits::DECLINED_SPONSORS).collect();
    }
}
