//! The one account of the work that a sound copy knows to exist elsewhere, and does not hold.
//!
//! Whoever has that work may never return, so the user can give it up. That covers only the signs of it
//! that are known then: any later sign counts afresh.

use std::collections::BTreeSet;

use tideline_core::{Dossier, Key, Log, OpId, Role};
use tideline_mailbox::Uncollected;
use tideline_store::record;

use crate::{Error, OpenDossier};

/// The hash of what shows that something is lacking.
type Sign = [u8; 32];

/// Why a copy is known to lack work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lack {
    /// The user works with half a first copy.
    RestOfFirstCopy,
    /// An earlier version may have accepted half a first copy, and nothing shows that the rest has come.
    FirstMatch,
    /// The copy was made from a backup that awaited work and could not name it, or has lost its record of what it awaited.
    RestOfBackup,
    /// This member showed work in a sync that did not bring it.
    Shown(Key),
    /// This member has reported at a hub that they hold work which has not come.
    Reported(Key),
    /// Only word has come of this member's change of permissions.
    Announced(Key),
    /// Only part has come of this editor's large change.
    Unfinished(Key),
    /// A visit to a hub did not bring all that was left there.
    AtHub(Uncollected),
}

/// All that a copy lacks.
#[derive(Clone, Debug, Default)]
pub struct Lacks {
    /// What it still waits for.
    pub awaited: BTreeSet<Lack>,
    /// Whether it lacks anything that the user has given up.
    pub has_given_up: bool,
}

impl OpenDossier {
    /// The work of finding what this copy is known to lack, apart from what its disk has lost. Any thread
    /// can do it, given the dossier as it is now.
    pub fn lacks(&mut self) -> impl FnOnce(&Dossier) -> Lacks + Send + use<> {
        let (mut signs, records) = (self.signs_from_syncs(), self.records());
        move |dossier| {
            signs.add_those_in(dossier);
            let record = records.get(record::GIVEN_UP).ok().flatten().unwrap_or_default();
            let given_up = BTreeSet::<&Sign>::from_iter(record.as_chunks().0);
            let mut lacks = Lacks::default();
            for (lack, sign) in signs.0 {
                match given_up.contains(&sign) {
                    true => lacks.has_given_up = true,
                    false => _ = lacks.awaited.insert(lack),
                }
            }
            lacks
        }
    }

    /// Stops waiting for all that is lacking now. It is still taken if it comes.
    pub fn give_up_lacks(&mut self) -> Result<(), Error> {
        let mut signs = self.signs_from_syncs();
        signs.add_those_in(self.dossier());
        let record = Vec::from_iter(signs.0.into_iter().flat_map(|(_, sign)| sign));
        Ok(self.records().put(record::GIVEN_UP, &record)?)
    }

    fn signs_from_syncs(&mut self) -> Signs {
        let mut signs = Signs(Vec::new());
        if self.is_half_copy() {
            signs.add(Lack::RestOfFirstCopy, &[]);
        }
        if self.is_unmatched() {
            signs.add(Lack::FirstMatch, b"unmatched");
        }
        if self.is_short_backup() {
            signs.add(Lack::RestOfBackup, b"backup");
        }
        let shown = self.awaited_work().into_iter().map(|(by, name)| (Lack::Shown(by), name));
        let reported =
            self.reported_at_hubs().into_iter().map(|(by, name)| (Lack::Reported(by), name));
        for (lack, name) in shown.chain(reported) {
            let mut bytes = Vec::new();
            name.encode(&mut bytes);
            signs.add(lack, &bytes);
        }
        for (hub, why, mark) in self.uncollected_by_hub() {
            // Every visit that is under way has more to read.
            if why != Uncollected::Unread {
                signs.add(Lack::AtHub(why), &[&hub.0[..], &mark].concat());
            }
        }
        signs
    }
}

/// Whether the history itself shows that something is lacking.
pub(super) fn shows_in(dossier: &Dossier) -> bool {
    let mut signs = Signs(Vec::new());
    signs.add_those_in(dossier);
    !signs.0.is_empty()
}

/// The notices whose authors have lost them, and have said so or signed others in their place, once the history
/// gives everyone the same standing without them. They are held for ever, and nothing more will come of them.
pub fn redone_notices(dossier: &Dossier) -> BTreeSet<OpId> {
    let (permissions, mut redone) = (dossier.permissions(), BTreeSet::new());
    if permissions.notice_entries().next().is_none() || permissions.unsettled().next().is_some() {
        return redone;
    }
    let (view, ledger) = (dossier.now(), permissions.ledger);
    let place = |entry| (ledger.get(entry).author, ledger.get(entry).prev);
    let applied = ledger.entries().filter(|&it| permissions.op_of(it).is_some());
    let taken = BTreeSet::from_iter(applied.map(place));
    for entry in permissions.notice_entries() {
        let (author, prev) = place(entry);
        if taken.contains(&(author, prev))
            || view.has_given_up(author, ledger.id(entry))
            || prev.is_some_and(|it| redone.contains(&it))
        {
            redone.insert(ledger.id(entry));
        }
    }
    redone
}

/// What is lacking, and what shows it. Only members' word counts, or someone who is removed could keep
/// every copy waiting.
struct Signs(Vec<(Lack, Sign)>);

impl Signs {
    fn add(&mut self, lack: Lack, evidence: &[u8]) {
        self.0.push((lack, blake3::hash(evidence).into()));
    }

    /// Adds those that the history itself shows.
    fn add_those_in(&mut self, dossier: &Dossier) {
        let (view, graph, permissions) = (dossier.now(), dossier.graph(), dossier.permissions());
        let redone = redone_notices(dossier);
        for entry in permissions.notice_entries() {
            let (author, id) = (permissions.ledger.get(entry).author, permissions.ledger.id(entry));
            if permissions.roster.role(author).is_some() && !redone.contains(&id) {
                self.add(Lack::Announced(author), &id.0);
            }
        }
        for change in view.unfinished_changes() {
            if view.require(change.author, Role::Editor).is_ok() {
                let branches = graph.branches_of(change.author, Log::Edits).iter();
                let tips = Vec::from_iter(branches.map(|&it| graph.id(graph.branch(it).tip()).0));
                self.add(Lack::Unfinished(change.author), tips.as_flattened());
            }
        }
    }
}
