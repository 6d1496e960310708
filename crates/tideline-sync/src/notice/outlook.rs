//! The notices that a replica holds, and what they mean.
//!
//! Those that are [vouched for](super::vouching) are *enforced*: the rule is applied to them, and its
//! roster says who is served. So of two admins' notices against each other, the senior's stands. The
//! rest can only warn the user.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Dossier, Key, Malformed, Role,
    codec::{Put, Reader},
    rule::{Ledger, Rank, Roster},
};

use super::{
    permissions::Permissions,
    signed::Notice,
    vouching::{decide_with, vouchers},
};
use crate::limits;

/// Whose share of the room a notice takes. The lower goes first among equal shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Share {
    /// That of the current admin of this rank, who vouches for it. Relaying it costs nothing.
    Admin(Rank),
    /// That of all the admins whom enforced notices remove, since they can still appoint any number.
    CutOff,
    /// That of its sender's sponsor.
    Sender(Option<Key>),
}

/// How a notice comes to be held.
#[derive(Clone, Copy, Debug)]
struct Provenance {
    /// The sponsor of its first sender.
    sender: Option<Key>,
    /// Whether it was vouched for when the notices were last decided.
    was_vouched: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Outlook {
    /// Ancestors first.
    notices: Vec<Notice>,
    /// One for each of those.
    provenances: Vec<Provenance>,
    /// There is none while no notice is held.
    decision: Option<Decision>,
}

#[derive(Debug)]
struct Decision {
    ledger: Ledger,
    /// The roster with the notices that are vouched for.
    enforced: Roster,
    /// The roster with every notice.
    expected: Roster,
}

impl Outlook {
    pub fn notices(&self) -> &[Notice] {
        &self.notices
    }

    /// Permissions as they are enforced.
    pub fn enforced<'a>(&'a self, dossier: &'a Dossier) -> Permissions<'a> {
        let (graph, applied_roster) = (dossier.graph(), dossier.roster());
        let decision = self.decision.as_ref();
        Permissions {
            graph,
            applied_roster,
            ledger: decision.map_or(graph.ledger(), |decision| &decision.ledger),
            roster: decision.map_or(applied_roster, |decision| &decision.enforced),
            notices: &self.notices,
        }
    }

    /// Permissions as they will be if every notice is applied.
    pub fn expected<'a>(&'a self, dossier: &'a Dossier) -> Permissions<'a> {
        let roster = self.decision.as_ref().map_or(dossier.roster(), |decision| &decision.expected);
        Permissions { roster, ..self.enforced(dossier) }
    }

    /// Takes notices whose signatures are good. Says whether any was new, and so needs a review.
    pub fn hold(
        &mut self,
        dossier: &Dossier,
        sender: Option<Key>,
        mut arrived: Vec<Notice>,
    ) -> bool {
        let Permissions { ledger, roster, applied_roster, .. } = self.enforced(dossier);
        arrived.retain(|notice| ledger.find(notice.permission.id(dossier.id())).is_none());
        // Deciding a full frame takes longer than a save may wait, so it is done only for admins.
        let is_admin = |who| roster.role(who).max(applied_roster.role(who)) == Some(Role::Admin);
        if !arrived.iter().any(|notice| is_admin(notice.permission.author)) {
            let mut bytes = 0;
            let fitting = arrived.iter().take_while(|notice| {
                let has_room = bytes < limits::UNVOUCHED_NOTICES_BYTES;
                bytes += notice.size_bytes();
                has_room
            });
            arrived.truncate(fitting.count());
        }
        let is_news = !arrived.is_empty();
        self.notices.append(&mut arrived);
        self.provenances.resize(self.notices.len(), Provenance { sender, was_vouched: false });
        is_news
    }

    /// What [`Outlook::recall`] needs after a restart.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_list(&self.notices, Notice::encode);
        self.provenances.iter().for_each(|it| out.put_byte(it.was_vouched.into()));
        out
    }

    /// Takes what [`Outlook::encode`] wrote on this laptop, which then needs a review.
    pub fn recall(&mut self, dossier: &Dossier, me: Key, kept: &[u8]) -> Result<(), Malformed> {
        let from = &mut Reader::new(kept);
        let notices = from.list(usize::MAX, "notices", Notice::decode)?;
        let provenance = |_| Ok(Provenance { sender: Some(me), was_vouched: from.flag()? });
        let provenances = notices.iter().map(provenance).collect::<Result<Vec<_>, Malformed>>()?;
        if !Notice::verify_all(dossier.id(), &notices) {
            return Err(Malformed::Invalid("a notice must have a good signature"));
        }
        self.notices.extend(notices);
        self.provenances.extend(provenances);
        Ok(())
    }

    /// Forgets the notices that have been applied, never can be, or find no room; and decides the rest.
    pub fn review(&mut self, dossier: &Dossier) {
        let in_office = self.decision.take().map(|decision| decision.ranks_in_office());
        let applied = dossier.graph().ledger();
        self.retain(|_, notice| applied.find(notice.permission.id(dossier.id())).is_none());
        while !self.notices.is_empty() {
            let mut ledger = applied.clone();
            self.retain(|_, notice| {
                let length = ledger.len();
                ledger.insert(notice.permission.clone()).is_ok() && ledger.len() > length
            });
            let were_vouched = Vec::from_iter(self.provenances.iter().map(|it| it.was_vouched));
            let vouchers = vouchers(dossier, &ledger, &were_vouched);
            let crowded_out = self.crowded_out(&vouchers, in_office.as_ref());
            if crowded_out.is_empty() {
                for (provenance, voucher) in self.provenances.iter_mut().zip(&vouchers) {
                    provenance.was_vouched = voucher.is_some();
                }
                self.decision = (!self.notices.is_empty()).then(|| Decision::of(ledger, &vouchers));
                return;
            }
            self.retain(|index, _| !crowded_out.contains(&index));
        }
    }

    fn retain(&mut self, mut stays: impl FnMut(usize, &Notice) -> bool) {
        let held = self.notices.drain(..).zip(self.provenances.drain(..)).enumerate();
        let kept = held.filter(|(index, (notice, _))| stays(*index, notice)).map(|(_, held)| held);
        (self.notices, self.provenances) = kept.collect::<(Vec<_>, Vec<_>)>();
    }

    /// The notices that find no room. Room is dealt out in helpings, one to each share in turn, so
    /// that nobody's flood displaces another's revocation. `in_office` is from the last decision, if any.
    fn crowded_out(
        &self,
        vouchers: &[Option<Rank>],
        in_office: Option<&BTreeSet<Rank>>,
    ) -> BTreeSet<usize> {
        let mut used = BTreeMap::<Share, usize>::new();
        let (mut queue, mut crowded_out) = (Vec::new(), BTreeSet::new());
        for (index, notice) in self.notices.iter().enumerate() {
            let share = match vouchers[index] {
                Some(rank) if in_office.is_none_or(|it| it.contains(&rank)) => Share::Admin(rank),
                Some(_) => Share::CutOff,
                None => Share::Sender(self.provenances[index].sender),
            };
            let (used, size) = (used.entry(share).or_default(), notice.size_bytes());
            if vouchers[index].is_none() && *used >= limits::UNVOUCHED_NOTICES_BYTES {
                crowded_out.insert(index);
            } else {
                queue.push((*used / limits::NOTICES_HELPING_BYTES, share, index, size));
                *used += size;
            }
        }
        queue.sort_unstable();
        let mut total = 0;
        for (_, _, index, size) in queue {
            total += size;
            if total > limits::HELD_NOTICES_BYTES {
                crowded_out.insert(index);
            }
        }
        crowded_out
    }
}

impl Decision {
    fn of(ledger: Ledger, vouchers: &[Option<Rank>]) -> Self {
        let enforced = decide_with(&ledger, &Vec::from_iter(vouchers.iter().map(Option::is_some)));
        let is_all = vouchers.iter().all(Option::is_some);
        let expected = if is_all { enforced.clone() } else { Roster::decide(&ledger) };
        Self { ledger, enforced, expected }
    }

    /// The ranks of the admin seats that are open, as enforced.
    fn ranks_in_office(&self) -> BTreeSet<Rank> {
        let Self { ledger, enforced, .. } = self;
        let admins = enforced.members().filter(|&(_, role)| role == Role::Admin);
        let seats = admins.flat_map(|(admin, _)| ledger.seats_of(admin));
        seats.filter(|seat| enforced.is_open(ledger, seat)).map(|seat| seat.rank).collect()
    }
}

#[cfg(test)]
mod tests {
    use tideline_core::{Deed, Founding, Signer};

    use super::*;

    /// Signs the deeds, and returns their notices.
    fn sign(dossier: &mut Dossier, by: &Signer, deeds: &[Deed]) -> Vec<Notice> {
        let (known, mut author) = (dossier.graph().ledger().len(), dossier.author(by, 0));
        deeds.iter().for_each(|deed| _ = author.deed(deed).unwrap());
        author.seal().unwrap().commit();
        let entries = dossier.graph().ledger().entries().skip(known);
        entries.map(|entry| Notice::of(dossier.graph(), entry).unwrap()).collect()
    }

    #[test]
    fn notices_that_cannot_find_room_are_dropped_before_they_are_decided() {
        let [ann, out] = [1, 2].map(|seed| Signer::from_seed([seed; 32]));
        let mut anns = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0).unwrap();
        sign(&mut anns, &ann, &[Deed::Grant(out.key(), Role::Admin)]);
        let grants = vec![Deed::Grant(Key([9; 32]), Role::Reader); 1000];
        let notices = sign(&mut anns.clone(), &out, &grants);
        let awaiting_review = |dossier: &Dossier| {
            let mut outlook = Outlook::default();
            outlook.hold(dossier, Some(out.key()), notices.clone());
            outlook.notices().len()
        };
        assert_eq!(awaiting_review(&anns), 1000);
        sign(&mut anns, &ann, &[Deed::Revoke(out.key(), Vec::new())]);
        assert!((300..400).contains(&awaiting_review(&anns)));
    }
}
