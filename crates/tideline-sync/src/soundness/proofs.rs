//! The signed word of every removal, which a host keeps apart from the blocks even once it is applied.
//!
//! A lost block then leaves an ordinary notice, which binds every colleague, and which an admin can
//! settle. The [bars](super::bars) are for when these proofs are lost too.
//!
//! A notice cannot be applied. So the latest operations that may be on no other disk are also kept
//! [bare](crate::bare), just as a colleague would be sent them, and count again once the rest of their past is back.
//!
//! A spare has only some seconds of that past. The rest may be on no other disk either, or only on that of the
//! person removed. So the author of a removal also keeps its **long past**, which is read only after a loss.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use tideline_core::{
    Notice, OpId, Permissions,
    codec::{Put, Reader},
    graph::Cut,
};

use crate::{
    Access, Bare, Disk, Event, Millis, Replica,
    bare::{self, Hearer},
    limits,
    session::Local,
};

/// The removals and votes that have had any effect, with their past, ancestors first. Of a longer past
/// than there is room for, these are the latest, which colleagues are least likely to hold.
#[derive(Debug, Default)]
pub struct Proofs {
    /// Every operation that has been added, whether or not there is still room for it.
    added: BTreeSet<OpId>,
    /// The encoding of each that there is room for.
    notices: Latest,
    /// The encodings of bare packs.
    spares: Latest,
    /// The operations that were among them before this load, and so have had their spares.
    recalled: BTreeSet<OpId>,
    /// How many applied permission operations there were at the last update.
    examined: usize,
    /// The encoding of a long past that the host has yet to take.
    long_past: Option<Vec<u8>>,
}

/// As many of the last encodings to be added as there is room for.
#[derive(Clone, Debug, Default)]
struct Latest {
    items: VecDeque<Arc<[u8]>>,
    size_bytes: usize,
}

impl Latest {
    fn push(&mut self, room_bytes: usize, encode: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = Vec::new();
        encode(&mut bytes);
        self.size_bytes += bytes.len();
        self.items.push_back(bytes.into());
        while self.size_bytes > room_bytes && self.items.len() > 1 {
            self.size_bytes -= self.items.pop_front().map_or(0, |it| it.len());
        }
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.put_count(self.items.len());
        self.items.iter().for_each(|item| out.put(item));
    }
}

impl Proofs {
    /// Adds what is new among the permissions of `replica`, and says whether anything was.
    pub fn update<D: Disk>(&mut self, replica: &Replica<D>) -> bool {
        let permissions = replica.dossier.permissions();
        let ledger = permissions.ledger;
        let applied = permissions.graph.ledger().len();
        let examined = std::mem::replace(&mut self.examined, applied);
        // In a long ledger, an old operation that has gained an effect waits for the next load.
        let heads = match (limits::PROOFS_REVIEWED..=applied).contains(&examined) {
            false => permissions.urgent(),
            true => {
                let is_first_seat = |it| {
                    ledger.is_grant(it)
                        && ledger
                            .get(it)
                            .who()
                            .is_some_and(|who| ledger.revocations_of(who).is_empty())
                };
                let latest = ledger.entries().rev().take(ledger.len() - examined);
                latest
                    .filter(|&it| !is_first_seat(it) && permissions.roster.is_essential(ledger, it))
                    .collect()
            }
        };
        let is_added = |entry| self.added.contains(&ledger.id(entry));
        let new = permissions.with_past(heads, is_added);
        self.added.extend(new.iter().map(|&entry| ledger.id(entry)));
        for notice in new.iter().filter_map(|&entry| permissions.notice(entry)) {
            self.notices.push(limits::PROOFS_BYTES, |out| notice.encode(out));
        }
        let latest = new.iter().skip(new.len().saturating_sub(limits::SPARED_OPERATIONS));
        let unspared = latest.filter(|&&it| !self.recalled.contains(&ledger.id(it)));
        let unspared = Vec::from_iter(unspared.filter_map(|&entry| permissions.notice(entry)));
        if !unspared.is_empty() {
            let is_own = unspared.iter().any(|it| it.permission.author == replica.owner());
            let (mut local, nothing) = (replica.local(0), &Cut::default());
            // A pack with edits lists the removals that they heed, which takes a walk of the whole ledger.
            let is_long = applied >= limits::PROOFS_REVIEWED;
            // They stay on this disk, so it does not matter whether the copy may send any text just now.
            (local.sendable, local.listening) = (is_long.then_some(nothing), None);
            let word = bare::word(local, unspared, Hearer::Member, nothing);
            let word =
                if is_long { word } else { bare::with_recent_past(local, word, local.me, nothing) };
            self.add_spares(word.bare());
            if is_own && !is_long {
                self.make_long_past(replica, local);
            }
        }
        !new.is_empty()
    }

    /// It follows each of the user's latest proofs, since a vote or a repetition may link less than the removal did.
    fn make_long_past<D: Disk>(&mut self, replica: &Replica<D>, local: Local) {
        let Permissions { ledger, .. } = local.permissions;
        let own = ledger.authored_by(local.me).iter().rev().take(limits::SPARED_OPERATIONS);
        let own = own.filter(|&&it| self.added.contains(&ledger.id(it)));
        let own = Vec::from_iter(own.filter_map(|&it| local.permissions.op_of(it)));
        if let Some(past) = bare::long_past(local, &own, &replica.held_twice()) {
            past.encode(self.long_past.insert(Vec::new()));
        }
    }

    /// What is to replace the long past that the host keeps for [`Proofs::recall_long_past`], if anything is.
    pub fn take_long_past(&mut self) -> Option<Vec<u8>> {
        self.long_past.take()
    }

    /// Gives `replica` the long past that was `kept`, if that may complete any of the proofs that it has recalled.
    pub fn recall_long_past<D: Disk>(
        replica: &mut Replica<D>,
        kept: impl FnOnce() -> Option<Vec<u8>>,
        now: Millis,
    ) {
        if replica.notices().iter().any(|it| it.permission.author == replica.owner()) {
            let past = kept().and_then(|it| Bare::decode(&mut Reader::new(&it)).ok());
            replica.hold_spares(Vec::from_iter(past), now);
        }
    }

    fn add_spares(&mut self, spares: &[Bare]) {
        for spare in spares {
            self.spares.push(limits::SPARES_BYTES, |out| spare.encode(out));
        }
    }

    /// About how long their encoding is. It is nothing if there is no proof.
    pub fn size_bytes(&self) -> usize {
        self.notices.size_bytes + self.spares.size_bytes
    }

    /// The work of making two copies for [`Proofs::recall`], which any thread can do. The second is the start
    /// of the first, and has no spares: losing those costs only an admin's step.
    pub fn encoder(&self) -> impl FnOnce() -> [Vec<u8>; 2] + Send + use<> {
        let (notices, spares) = (self.notices.clone(), self.spares.clone());
        move || {
            let mut short = Vec::new();
            notices.encode(&mut short);
            let mut whole = short.clone();
            spares.encode(&mut whole);
            [whole, short]
        }
    }

    /// Gives `replica` whatever its disk has lost of the proofs that were `kept`.
    pub fn recall<D: Disk>(&mut self, replica: &mut Replica<D>, kept: &[u8], now: Millis) {
        let (dossier, from) = (replica.dossier.id(), &mut Reader::new(kept));
        let notices = from.list(usize::MAX, "proofs", Notice::decode).unwrap_or_default();
        let spares = from.list(usize::MAX, "spares", Bare::decode).unwrap_or_default();
        let ids = Vec::from_iter(notices.iter().map(|it| it.permission.id(dossier)));
        if self.spares.items.is_empty() {
            self.add_spares(&spares);
        }
        self.recalled.extend(&ids);
        let ledger = replica.dossier.permissions().ledger;
        let lost = notices.into_iter().zip(ids).filter(|it| ledger.find(it.1).is_none());
        replica.hold_lost_proofs(lost.map(|it| it.0).collect(), now);
        replica.hold_spares(spares, now);
    }
}

impl<D: Disk> Replica<D> {
    /// Some of what two connected members are known to hold.
    fn held_twice(&self) -> Cut {
        let members = self.holdings().filter(|&(peer, _)| self.access(peer) == Access::Member);
        let mut twice = Cut::default();
        for pair in Vec::from_iter(members.map(|(_, held)| held)).windows(2) {
            let mut both = pair[0].clone();
            both.intersect(pair[1]);
            twice.merge(&both);
        }
        twice
    }

    /// Holds those of some spares whose operations are only notices.
    fn hold_spares(&mut self, mut spares: Vec<Bare>, now: Millis) {
        let permissions = self.dossier.permissions();
        let is_notice =
            |id| permissions.ledger.find(id).is_some_and(|it| permissions.op_of(it).is_none());
        spares.retain(|it| is_notice(it.id) && !it.is_forged(self.dossier.id()));
        self.handle_bare(&spares, None, now);
    }

    /// Holds those of some proofs that still have any effect as notices.
    fn hold_lost_proofs(&mut self, mut lost: Vec<Notice>, now: Millis) {
        let dossier = self.dossier.id();
        let id_of = |notice: &Notice| notice.permission.id(dossier);
        if lost.is_empty() || !Notice::verify_all(dossier, &lost) {
            return;
        }
        // Some may have lost their effect since, and been set aside.
        let mut trial = self.dossier.clone();
        trial.hold_notices(lost.clone());
        let permissions = trial.permissions();
        let needed = permissions.needed_notices().into_iter().map(|it| permissions.ledger.id(it));
        let needed = BTreeSet::<OpId>::from_iter(needed);
        lost.retain(|it| needed.contains(&id_of(it)));
        if !lost.is_empty() {
            self.dossier.hold_notices(lost);
            self.events.push_back(Event::NoticesChanged);
            self.review_access(now);
        }
    }
}
