//! A strike: the signed word that a key is to be removed everywhere. It never expires, and cannot be withdrawn.
//!
//! It is valid if that key signed it, or two clerks did. By itself it removes nobody.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_core::{Key, Signature, Signer, verify};

use super::enquiries::{Mark, mark};
use crate::{Problem, Service, kept::Text};

/// How many clerks strike a key.
pub(super) const CLERKS_NEEDED: usize = 2;
/// How many of one clerk's signatures are kept: one for each key of a cooperative of 40,000.
const SIGNATURES_A_CLERK: usize = 120_000;
/// How many keys that no dossier here names yet each colleague may report: those of two cards.
const EARLY_REPORTS: usize = 8;
/// How many signatures one message has.
pub(super) const STRIKES_AT_ONCE: usize = 1000;

/// One signature on the strike of one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Strike {
    key: Text<Key>,
    by: Text<Key>,
    signature: String,
}

impl Strike {
    pub fn sign(by: &Signer, key: Key) -> Self {
        Self { by: Text(by.key()), ..Self::by_itself(key, by.sign(&message(key))) }
    }

    pub fn by_itself(key: Key, signature: Signature) -> Self {
        Self { key: Text(key), by: Text(key), signature: hex::encode(signature) }
    }

    pub fn key(&self) -> Key {
        self.key.0
    }

    pub fn by(&self) -> Key {
        self.by.0
    }

    pub fn is_by_itself(&self) -> bool {
        self.key == self.by
    }

    pub fn signature(&self) -> Signature {
        let bytes = hex::decode(&self.signature).ok();
        bytes.and_then(|it| it.try_into().ok()).unwrap_or([0; 64])
    }

    pub fn is_genuine(&self) -> bool {
        self.by().is_sound() && verify(self.by(), &message(self.key()), &self.signature())
    }
}

fn message(key: Key) -> Vec<u8> {
    [b"tideline 8: a key is struck ".as_slice(), &key.0].concat()
}

/// What the home remembers.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Strikes {
    /// Each is genuine. Those on one key are together, and the key that was last signed for comes last.
    signatures: Vec<Strike>,
    /// The keys that the user has reported lost from this computer.
    pub(super) own: BTreeSet<Text<Key>>,
    /// By colleague: the keys that they reported lost before anything here named them.
    early: BTreeMap<Text<Key>, BTreeSet<Text<Key>>>,
    /// How far each office's list has been read.
    pub(super) read: BTreeMap<Text<Key>, Cursor>,
}

/// How much of a list is known, and a digest of that much.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Cursor(pub usize, pub Mark);

impl Cursor {
    pub fn after(strikes: &[&Strike]) -> Self {
        Self(strikes.len(), mark(strikes.iter().flat_map(|it| [it.key().0, it.by().0])))
    }
}

impl Strikes {
    pub(super) fn of(signatures: Vec<Strike>) -> Self {
        Self { signatures, ..Self::default() }
    }

    pub(super) fn all(&self) -> &[Strike] {
        &self.signatures
    }

    /// The signatures on the keys that are [struck](Self::struck).
    pub(super) fn valid(&self, clerks: &BTreeSet<Key>) -> Vec<&Strike> {
        let struck = self.struck(clerks);
        self.signatures.iter().filter(|it| struck.contains(&it.key())).collect()
    }

    pub(super) fn on<'a>(&'a self, keys: &'a [Key]) -> impl Iterator<Item = &'a Strike> {
        self.signatures.iter().filter(|it| keys.contains(&it.key()))
    }

    /// Adds genuine signatures.
    pub(super) fn add(&mut self, new: Vec<Strike>) {
        let mut known = BTreeSet::from_iter(self.signatures.iter().map(|it| (it.key(), it.by())));
        let mut counts = BTreeMap::<Key, usize>::new();
        known.iter().for_each(|&(_, by)| *counts.entry(by).or_default() += 1);
        let has_room = |it: &Strike| counts.get(&it.by()) < Some(&SIGNATURES_A_CLERK);
        let new = Vec::from_iter(
            new.into_iter().filter(|it| has_room(it) && known.insert((it.key(), it.by()))),
        );
        let keys = BTreeSet::from_iter(new.iter().map(Strike::key));
        let mut moved =
            Vec::from_iter(self.signatures.extract_if(.., |it| keys.contains(&it.key())));
        moved.extend(new);
        moved.sort_by_key(Strike::key);
        self.signatures.append(&mut moved);
    }

    /// The keys that are validly struck. The signatures of a clerk who is struck himself count only against
    /// other clerks, so that two cannot save themselves by striking first.
    pub(super) fn struck(&self, clerks: &BTreeSet<Key>) -> BTreeSet<Key> {
        let by_any = self.struck_by(|by| clerks.contains(&by));
        let mut struck = self.struck_by(|by| clerks.contains(&by) && !by_any.contains(&by));
        struck.extend(by_any.intersection(clerks));
        struck
    }

    fn struck_by(&self, counts: impl Fn(Key) -> bool) -> BTreeSet<Key> {
        let is_enough = |on_one_key: &&[Strike]| {
            on_one_key.iter().any(Strike::is_by_itself)
                || on_one_key.iter().filter(|it| counts(it.by())).count() >= CLERKS_NEEDED
        };
        let by_key = self.signatures.chunk_by(|one, next| one.key == next.key);
        by_key.filter(is_enough).map(|it| it[0].key()).collect()
    }
}

/// What a peer says when it has been given strikes.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Told {
    /// Whether it acts on them, or passes them to those who do.
    pub will_act: bool,
    /// From an office to a clerk: all the signatures that it has on those keys.
    pub signatures: Vec<Strike>,
}

impl Service {
    /// The clerks whom this home heeds.
    pub(super) fn clerks(&self) -> BTreeSet<Key> {
        let (own, office) = (self.affairs.cooperative.get(), self.affairs.office.get());
        own.clerks.iter().chain(&office.clerks).map(|it| it.0).collect()
    }

    /// The keys that this home knows to be struck.
    pub(crate) fn struck_keys(&self) -> BTreeSet<Key> {
        self.affairs.strikes.get().struck(&self.clerks())
    }

    /// Keeps those of some strikes that are genuine, and are a clerk's or about a key that `is_known`.
    pub(super) async fn keep_strikes(
        &self,
        mut strikes: Vec<Strike>,
        is_known: impl Fn(Key) -> bool,
    ) -> Result<(), Problem> {
        let clerks = self.clerks();
        strikes.truncate(STRIKES_AT_ONCE);
        strikes.retain(|it| match it.is_by_itself() {
            true => is_known(it.key()),
            false => clerks.contains(&it.by()),
        });
        self.keep_genuine_strikes(strikes).await
    }

    /// Keeps those that are genuine, whoever signed them. Whose signature counts is decided when it is used.
    pub(super) async fn keep_genuine_strikes(
        &self,
        mut strikes: Vec<Strike>,
    ) -> Result<(), Problem> {
        let held = self.affairs.strikes.get();
        let held = BTreeSet::from_iter(held.all().iter().map(|it| (it.key(), it.by())));
        strikes.truncate(STRIKES_AT_ONCE);
        strikes.retain(|it| !held.contains(&(it.key(), it.by())));
        if strikes.is_empty() {
            return Ok(());
        }
        let check = move || Vec::from_iter(strikes.into_iter().filter(Strike::is_genuine));
        let genuine = tokio::task::spawn_blocking(check).await.map_err(Problem::unexpected)?;
        self.affairs.strikes.revise(|all| all.add(genuine)).await
    }

    /// Takes the strikes that a peer has brought. A clerk is given the signatures on the keys that she has `asked` about.
    pub(super) async fn take_strikes(
        &self,
        from: Key,
        strikes: Vec<Strike>,
        asked: &[Key],
    ) -> Option<Told> {
        let keys = Vec::from_iter(strikes.iter().take(STRIKES_AT_ONCE).map(Strike::key));
        let (summaries, office) = (self.peer.glance().await.0, self.affairs.office.get());
        let (card, is_staff) = (self.own_card(), office.employs(from));
        let enrolled = if is_staff { self.enrolled(&keys).await.ok()? } else { BTreeSet::new() };
        let is_known = |key| {
            summaries.iter().any(|it| it.names(key))
                || card.iter().any(|it| it.keys().contains(&key))
                || office.employs(key)
                || enrolled.contains(&key)
        };
        // The grant of a lost key may still be on its way here, and whoever reports it may not call again.
        let held = self.affairs.strikes.get();
        let before = held.early.get(&Text(from)).cloned().unwrap_or_default();
        let mut early = before.clone();
        for strike in strikes.iter().take(STRIKES_AT_ONCE).filter(|it| it.is_by_itself()) {
            if early.len() < EARLY_REPORTS && is_known(from) && !is_known(strike.key()) {
                early.insert(strike.key);
            }
        }
        if early != before {
            let early = early.clone();
            let note = move |all: &mut Strikes| _ = all.early.insert(Text(from), early);
            self.affairs.strikes.revise(note).await.ok()?;
        }
        self.keep_strikes(strikes, |key| is_known(key) || early.contains(&Text(key))).await.ok()?;
        let (held, is_clerk) = (self.affairs.strikes.get(), office.clerks.contains(&Text(from)));
        (is_clerk || asked.is_empty()).then_some(Told {
            will_act: self.affairs.cooperative.get().is_steward || office.is_open(),
            signatures: held.on(asked).filter(|_| is_clerk).cloned().collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_the_key_itself_or_two_clerks_who_are_not_struck() {
        let [a, b, c, d, leaver, outsider] =
            [1, 2, 3, 4, 5, 6].map(|it| Signer::from_seed([it; 32]));
        let clerks = BTreeSet::from([&a, &b, &c, &d].map(Signer::key));
        let mut strikes = Strikes::default();
        let mut add = |by: &Signer, on: &Signer| {
            strikes.add(vec![Strike::sign(by, on.key())]);
            strikes.struck(&clerks)
        };
        assert_eq!(add(&a, &leaver), [].into());
        assert_eq!(add(&a, &leaver), [].into());
        assert_eq!(add(&outsider, &leaver), [].into());
        assert_eq!(add(&c, &a), [].into());
        assert_eq!(add(&b, &leaver), [leaver.key()].into());
        assert_eq!(add(&d, &a), [a.key()].into());
        assert_eq!(add(&outsider, &outsider), [a.key(), outsider.key()].into());
        assert_eq!(add(&c, &leaver), [a.key(), outsider.key(), leaver.key()].into());
    }
}
