//! Bare operations that an outsider carries to the members, and cannot read.
//!
//! An outsider passes on the word that he is told. He may not be sent all that it follows, and may lose
//! what he is sent, so that word would be stranded if the only disks with its operations were then lost.
//! They therefore go with it in an **envelope**: a [`Bare`] whose pack is a list of others, sealed for the members.
//!
//! A copy that is [listening](crate::Replica::must_listen) gives one to a member too, since it may send him no text. It
//! seals each for the people whose word, with the carrier's, would end the listening. He passes it on only to those
//! whom he takes for members, so whoever reads it has the word of two.
//!
//! The length of an outsider's depends only on what he may read, and on how many people his notices name. Each of those has a wrap of
//! the key, and whoever may not read its contents has noise instead, which he cannot tell from a wrap.

use std::collections::BTreeSet;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use tideline_core::{
    Key, Notice, OpId, Permissions, Signer,
    codec::{Put, Reader},
    graph::Cut,
    rule::{Entry, Ledger, Seat},
};

use super::{Bare, Hearer, recent_past::RecentPast, word};
use crate::{access::fallen_revocations, limits, session::Local};

/// What an envelope's pack begins with. No real pack does.
const MARK: &[u8] = b"sealed";

type Secret = [u8; 32];

impl Bare {
    /// Whether its pack is sealed for the members.
    pub fn is_envelope(&self) -> bool {
        self.pack.starts_with(MARK)
    }

    /// The notices with any of which it is passed on, until all their operations are applied.
    pub(crate) fn goes_with(&self) -> &[OpId] {
        if self.is_envelope() { &self.needs } else { std::slice::from_ref(&self.id) }
    }

    /// The envelope for an outsider who is told `notices`, of all those that he is `owed`. It is short if he
    /// `may_read_all` their operations, since they then go bare beside it. There is none if none of them is here.
    pub(crate) fn envelope_for_outsider(
        local: Local,
        notices: &[Notice],
        carrier: Key,
        owed: &[OpId],
        may_read_all: bool,
    ) -> Option<Self> {
        let ledger = local.permissions.ledger;
        let owed = owed.iter().filter_map(|&id| ledger.find(id)).map(|entry| ledger.get(entry));
        let mut named = BTreeSet::new();
        let founders = ledger.named().filter(|&who| {
            ledger.seats_of(who).first().is_some_and(|seat| seat.grant == Entry::CREATE)
        });
        for who in founders.chain(owed.flat_map(|it| [Some(it.author), it.who()]).flatten()) {
            named.extend((named.len() < limits::ENVELOPE_READERS).then_some(who));
        }
        let room = limits::RECENT_PAST_BYTES
            + limits::ENVELOPE_BYTES_A_PERSON * named.len()
            + if may_read_all { 0 } else { limits::ENVELOPE_BACKLOG_BYTES };
        // Someone who is only now told of his removal knows who is out as well as any member does.
        let removes_him = |it| ledger.is_revocation(it) && ledger.get(it).who() == Some(carrier);
        let is_witness = local.listening.is_some() && entries_of(ledger, notices).any(removes_him);
        let local = Local { sendable: local.sendable.filter(|_| !is_witness), ..local };
        let mut contents = Vec::new();
        contents.put_list(&packs_within(room, local, notices, &Cut::default())?, Bare::encode);
        contents.resize(room, 0);
        Self::sealed(local, notices, carrier, named, contents)
    }

    /// The envelope in which a listening copy gives a member what its `notices` follow, beyond what he has `held`.
    pub(super) fn envelope_for_member(
        local: Local,
        notices: &[Notice],
        carrier: Key,
        held: &Cut,
    ) -> Option<Self> {
        let room = limits::ENVELOPE_BYTES_A_PERSON * limits::ENVELOPE_READERS;
        let packs = packs_within(room, Local { sendable: None, ..local }, notices, held)?;
        packs.iter().any(Bare::has_edits).then_some(())?;
        let mut contents = Vec::new();
        contents.put_list(&packs, Bare::encode);
        let members = local.permissions.roster.members().map(|(who, _)| who);
        Self::sealed(
            local,
            notices,
            carrier,
            members.take(limits::ENVELOPE_READERS).collect(),
            contents,
        )
    }

    /// Seals `contents` for those of some `people` who may read what `notices` follow.
    fn sealed(
        local: Local,
        notices: &[Notice],
        carrier: Key,
        people: BTreeSet<Key>,
        contents: Vec<u8>,
    ) -> Option<Self> {
        let ledger = local.permissions.ledger;
        let heads = ledger.heads(entries_of(ledger, notices));
        let is_reader = |who| {
            may_read(local, who, &heads)
                && local
                    .listening
                    .is_none_or(|it| it.would_end_with([carrier, who], local.dossier, local.me))
        };
        let readers = Vec::from_iter(people.into_iter().map(|who| (who, is_reader(who))));
        let ids = BTreeSet::from_iter(heads.iter().map(|&it| ledger.id(it)));
        let ids = Vec::from_iter(ids.into_iter().take(limits::BARE_LINKS));
        let id = *ids.first()?;
        // Whatever heeds anything is taken to have edits, and so is passed to no outsider.
        let heeded = Vec::from_iter(local.listening.map(|_| id));
        let pack = seal(local.signer, &readers, contents)?;
        Some(Self::unsigned(local.me, id, ids, heeded, pack).signed_by(local))
    }

    /// What is in an envelope, if it is sealed for `reader`. Their signatures are not yet checked.
    pub(super) fn open(&self, reader: &Signer) -> Option<Vec<Self>> {
        let from = &mut Reader::new(self.pack.strip_prefix(MARK)?);
        let name: Secret = from.array().ok()?;
        let wraps = from.list(limits::ENVELOPE_READERS, "wraps", Reader::array).ok()?;
        let mask = mask(&reader.shared_secret(self.author)?, &name);
        let secret = wraps.iter().map(|wrap| xor(wrap, &mask)).find(|it| name_of(it) == name)?;
        let ((key, nonce), mut sealed) = (cipher(&secret)?, from.rest().to_vec());
        let contents = key.open_in_place(nonce, Aad::empty(), &mut sealed).ok()?;
        Reader::new(contents).list(limits::BARE_A_FRAME, "bare operations", Self::decode).ok()
    }
}

/// Whether `who` is a member, or was one until after all these `operations` and so may read their past.
/// Thus a later removal changes no byte of an envelope.
fn may_read(local: Local, who: Key, operations: &[Entry]) -> bool {
    let Permissions { ledger, roster, .. } = local.permissions;
    let is_later = |&revocation: &Entry| {
        operations.iter().all(|&it| it != revocation && ledger.in_past(it, revocation))
    };
    let closed_later = |seat: &Seat| {
        roster.stands(seat.grant) && roster.behind_closure(ledger, seat).iter().all(is_later)
    };
    let was_member = || {
        !local.bars.denied_text.contains_key(&who)
            && ledger.revocations_of(who).iter().all(is_later)
            && ledger.seats_of(who).last().is_some_and(closed_later)
            && fallen_revocations(local.permissions, who).iter().all(is_later)
    };
    !local.barred_by_host.contains(&who)
        && !local.bars.bars(who)
        && (roster.role(who).is_some() || was_member())
}

fn entries_of(ledger: &Ledger, notices: &[Notice]) -> impl Iterator<Item = Entry> {
    notices.iter().filter_map(|it| ledger.find(it.permission.id(ledger.dossier())))
}

/// What would go bare to a member who has `held`, for as many of the latest `notices` as fit in `room`
/// bytes, and their recent past. If nothing fits the list is empty, since the lack of one would show that.
fn packs_within(room: usize, local: Local, notices: &[Notice], held: &Cut) -> Option<Vec<Bare>> {
    let ledger = local.permissions.ledger;
    // Only a revocation pins the signatures of its past. Which others are kept shows what has been written since.
    let revocations = entries_of(ledger, notices).filter(|&it| ledger.is_revocation(it));
    let ops = Vec::from_iter(revocations.filter_map(|it| local.permissions.op_of(it)));
    let past = RecentPast::of(local.graph, &ops, held)
        .and_then(|it| it.pack(local, Hearer::ByEnvelope, limits::RECENT_PAST_BYTES));
    let mut latest = notices;
    loop {
        let word = word(local, latest.into(), Hearer::ByEnvelope, held);
        let packs =
            Vec::from_iter(past.iter().chain(word.bare()).take(limits::BARE_A_FRAME).cloned());
        if packs.iter().map(Bare::size_bytes).sum::<usize>() <= room {
            return (latest.len() < notices.len() || !packs.is_empty()).then_some(packs);
        }
        let kept = latest.len().div_ceil(4).min(latest.len().checked_sub(1)?);
        latest = &latest[latest.len() - kept..];
    }
}

/// The key is hashed from the contents and the readers, so the same envelope is always the same bytes.
fn seal(signer: &Signer, readers: &[(Key, bool)], mut bytes: Vec<u8>) -> Option<Vec<u8>> {
    let own = blake3::derive_key("tideline 8: an envelope", &signer.shared_secret(signer.key())?);
    let mut hasher = blake3::Hasher::new_keyed(&own);
    for &(who, may_read) in readers {
        hasher.update(&who.0).update(&[may_read.into()]);
    }
    let secret: Secret = hasher.update(&bytes).finalize().into();
    let (name, (key, nonce)) = (name_of(&secret), cipher(&secret)?);
    key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).ok()?;

    let mut sealed = [MARK, &name].concat();
    sealed.put_list(readers, |&(who, may_read), out| {
        let shared = may_read.then(|| signer.shared_secret(who)).flatten();
        let shared = shared.unwrap_or_else(|| blake3::keyed_hash(&own, &who.0).into());
        out.put(&xor(&secret, &mask(&shared, &name)));
    });
    sealed.put(&bytes);
    Some(sealed)
}

/// By this a reader knows which wrap is theirs.
fn name_of(secret: &Secret) -> Secret {
    blake3::derive_key("tideline 8: the name of an envelope", secret)
}

fn mask(shared: &Secret, name: &Secret) -> Secret {
    blake3::derive_key("tideline 8: a wrap of an envelope", &[*shared, *name].concat())
}

fn xor(one: &Secret, other: &Secret) -> Secret {
    std::array::from_fn(|index| one[index] ^ other[index])
}

/// A secret is hashed from what it seals, so the nonce can be fixed.
fn cipher(secret: &Secret) -> Option<(LessSafeKey, Nonce)> {
    let key = UnboundKey::new(&CHACHA20_POLY1305, secret).ok()?;
    Some((LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12])))
}
