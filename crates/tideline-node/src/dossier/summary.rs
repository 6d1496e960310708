//! What is remembered of a closed dossier, so that it can be listed, and found to be in sync with a
//! partner, without being loaded.

use std::{collections::BTreeSet, time::UNIX_EPOCH};

use tideline_core::{
    Digest, Key, Log, Malformed, OpId, Role,
    codec::{Put, Reader},
};
use tideline_net::Hub;
use tideline_store::{Home, Provenance, Records, record};
use tideline_sync::{Access, Disk, Hello, Message, Replica};

use super::former_hubs::HubsInUse;
use crate::{
    Error, limits,
    network::{
        addresses::{AddressBook, decode_hub, encode_hub},
        introductions::{Clearing, OwnIntroduction},
    },
};

/// Begins each stamp, so that a summary whose digest meant something else is taken for stale.
const VERSION: u8 = 7;

/// A dossier at a glance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Its id.
    pub id: OpId,
    /// Its name.
    pub title: Option<String>,
    /// The dossier that a sitting admin says it has moved to.
    pub moved_to: Option<OpId>,
    /// The dossier from which it was moved.
    pub moved_from: Option<OpId>,
    /// This peer's role, unless it is no member.
    pub role: Option<Role>,
    /// How many operations are here.
    pub operations: u32,
    /// How many of them are permission operations.
    pub(crate) permissions: u32,
    /// How many [unseatings](tideline_mailbox::count_unseatings) the user has signed.
    pub(crate) unseatings: u32,
    /// Whether the first copy is complete.
    pub complete: bool,
    /// Whether the disk has lost something.
    pub damaged: bool,
    /// Whether it may lack a removal, being half a first copy, restored or damaged, and so holds work back.
    pub(crate) is_withholding: bool,
    /// The members who are served, by key. A lost revocation may leave some out.
    pub members: Vec<Key>,
    /// The hubs that its admins have listed, as many as are used.
    pub hubs: Vec<Hub>,
    /// Those, and the ones that have lately been dropped. They have a record of their own.
    pub(crate) hubs_in_use: HubsInUse,
    /// The members who are admins.
    pub(crate) admins: Vec<Key>,
    /// Everyone whom a chain of admin grants has ever named, by key.
    pub(crate) named: Vec<Key>,
    /// Those of them who are worth dialling.
    pub(crate) dialled: Vec<Key>,
    /// The members that [may be only on paper](tideline_core::View::is_spare). Typing does not renew this.
    pub(crate) spares: Vec<Key>,
    /// The grants that are known here to anyone who is not.
    pub(crate) spent_grants: Vec<OpId>,
    /// What this peer shows to colleagues who may not take it for a member.
    pub(crate) introduction: OwnIntroduction,
    /// Each dossier at which anyone has pointed, with who did, even if that is in doubt.
    pub(crate) pointers: BTreeSet<(OpId, Key)>,
    /// Its [footing](super::footing).
    pub(crate) footing: Digest,
    pub(crate) hello: Hello,
}

/// A dossier that could not be loaded.
#[derive(Debug)]
pub struct Unreadable {
    /// Its id.
    pub id: OpId,
    /// The name that it last had, if that is known.
    pub title: Option<String>,
    /// Why it could not be loaded.
    pub error: Error,
}

impl Summary {
    pub(crate) fn of<D: Disk>(
        replica: &Replica<D>,
        me: Key,
        footing: Digest,
        introduction: OwnIntroduction,
    ) -> Self {
        let dossier = replica.dossier();
        let roster = dossier.permissions().roster;
        let members = roster.members().map(|(key, _)| key);
        let admins = roster.members().filter(|&(_, role)| role == Role::Admin);
        let ledger = dossier.permissions().ledger;
        let (dialled, others): (Vec<_>, Vec<_>) =
            replica.named().partition(|&key| replica.is_worth_dialling(key));
        let spent = others.into_iter().flat_map(|key| ledger.seats_of(key));
        let pointers = dossier.now().pointers().into_iter();
        Self {
            id: dossier.id(),
            title: dossier.now().title().map(String::from),
            moved_to: dossier.now().sound_pointer().map(|it| it.to),
            moved_from: dossier.now().moved_from(),
            role: roster.role(me),
            operations: Self::count(replica),
            permissions: dossier.graph().ledger().len() as u32,
            unseatings: tideline_mailbox::count_unseatings(replica),
            complete: replica.is_complete(),
            damaged: replica.is_damaged(),
            is_withholding: !replica.is_complete() || replica.sendable().is_some(),
            members: members.filter(|&key| replica.access(key) == Access::Member).collect(),
            hubs: dossier
                .now()
                .hubs()
                .filter_map(|it| it.parse().ok())
                .take(limits::HUBS)
                .collect(),
            hubs_in_use: HubsInUse::default(),
            admins: admins.map(|(key, _)| key).collect(),
            named: replica.named().collect(),
            dialled,
            spares: roster
                .members()
                .map(|it| it.0)
                .filter(|&it| dossier.now().is_spare(it))
                .collect(),
            spent_grants: spent.map(|seat| ledger.id(seat.grant)).collect(),
            introduction,
            pointers: pointers.map(|it| (it.to, dossier.graph().author(it.op))).collect(),
            footing,
            hello: Hello { dormant: true, ..replica.hello() },
        }
    }

    /// How many operations a replica has, with those that are set aside.
    pub(crate) fn count<D: Disk>(replica: &Replica<D>) -> u32 {
        replica.dossier().graph().end().0 + replica.operations_set_aside() as u32
    }

    /// The digest of its tips and of word of removals, unless it is damaged or incomplete. Typing does not
    /// renew the one that [a glance](crate::Peer::glance) gives.
    pub fn digest(&self) -> Option<Digest> {
        self.hello.digest
    }

    /// Whether `key` is a member.
    pub fn is_member(&self, key: Key) -> bool {
        self.members.binary_search(&key).is_ok()
    }

    /// Whether a `frame` is a partner's tips, and they name more permission operations than are here.
    /// This only orders loads, so it does not matter that it can be wrong either way.
    pub(crate) fn lacks_permissions_in(&self, frame: &[u8]) -> bool {
        let names = Message::is_tips(frame).then(|| match Message::decode(frame) {
            Ok(Message::Tips(tips)) => tips.names,
            _ => None,
        });
        let names = names.flatten().into_iter().flat_map(|query| query.names);
        let lengths = names.filter(|it| it.log == Log::Permissions).map(|it| u64::from(it.seq) + 1);
        lengths.sum::<u64>() > self.permissions.into()
    }

    /// Whether the same people are sought for it at the same hubs, and shown the same.
    pub(crate) fn has_company_of(&self, other: &Self) -> bool {
        let Self { operations, hello, introduction, .. } = other.clone();
        self.introduction.chain == introduction.chain
            && self.introduction.clearing.shown() == introduction.clearing.shown()
            && Self { operations, hello, introduction, ..self.clone() } == *other
    }

    /// Whether its work has gone to `new`. A pointer at a dossier that comes from another is a trick,
    /// unless the user `me` has signed it in an outdated attempt at a move.
    pub fn has_moved_to(&self, new: &Self, me: Key) -> bool {
        let is_origin = new.moved_from.is_none_or(|it| it == self.id);
        self.moved_to == Some(new.id) && (is_origin || self.pointers.contains(&(new.id, me)))
    }

    pub(crate) fn points_at(&self, new: OpId) -> bool {
        self.pointers.range((new, Key([0; 32]))..).next().is_some_and(|&(to, _)| to == new)
    }

    /// The hubs that are no longer listed, but are still used. So is the old address of one that is said to have moved.
    pub(crate) fn former_hubs(&self) -> impl Iterator<Item = Hub> {
        self.hubs_in_use.former()
    }

    /// Whether a chain of admin grants has ever named `key`.
    pub fn names(&self, key: Key) -> bool {
        self.named.binary_search(&key).is_ok()
    }

    pub(crate) fn dials(&self, key: Key) -> bool {
        self.dialled.binary_search(&key).is_ok()
    }

    /// Half a first copy lists people whose removal is in the other half, so it seeks only those
    /// whose addresses it was given. So it is with a spare key, until its first address is heard of.
    pub(crate) fn may_seek(&self, key: Key, book: &AddressBook) -> bool {
        self.complete && self.spares.binary_search(&key).is_err() || book.knows(key)
    }

    /// How many members there are, but for spare keys.
    pub fn headcount(&self) -> usize {
        self.members.len().saturating_sub(self.spares.len())
    }

    /// Saves it, once the log is closed.
    pub(crate) fn save(&self, home: &Home) -> Result<(), tideline_store::Error> {
        let mut out = Vec::new();
        out.put_bytes(&stamp(home, self.id));
        out.put_bytes(&Message::Hello(self.hello.clone()).encode());
        out.put_option(self.title.as_ref(), |title, out| out.put_bytes(title.as_bytes()));
        out.put_option(self.moved_to, |id, out| out.put(&id.0));
        out.put_option(self.role, |role, out| out.put_bytes(role.as_str().as_bytes()));
        out.put_number(self.operations);
        out.put_number(self.permissions);
        out.put_number(self.unseatings);
        out.put_byte(self.complete.into());
        out.put_byte(self.damaged.into());
        out.put_byte(self.is_withholding.into());
        for keys in [&self.members, &self.admins, &self.named, &self.dialled, &self.spares] {
            out.put_list(keys, |key, out| out.put(&key.0));
        }
        out.put_list(&self.hubs, encode_hub);
        out.put_option(self.moved_from, |id, out| out.put(&id.0));
        out.put_list(&self.spent_grants, |id, out| out.put(&id.0));
        for parts in [&self.introduction.chain, self.introduction.clearing.shown()] {
            out.put_list(parts, |part, out| out.put_bytes(part));
        }
        out.put_list(&Vec::from_iter(&self.pointers), |(to, by), out| {
            out.put(&[to.0, by.0].concat())
        });
        out.put(&self.footing.0);
        home.dossier_records(&self.id.0).put(record::SUMMARY, &out)
    }

    /// Removes the saved one, which has gone stale although the log has not been touched.
    pub(crate) fn forget(records: &Records) -> Result<(), tideline_store::Error> {
        records.remove(record::SUMMARY)
    }

    /// Reads it back, unless the log has been touched since: a stale digest could pass for being in
    /// sync while saved edits went unsent.
    pub(crate) fn load(home: &Home, id: OpId) -> Option<Self> {
        let (saved_stamp, mut summary) = Self::read(home, id)?;
        summary.hubs_in_use = HubsInUse::read(&home.dossier_records(&id.0))?;
        // A restored dossier must be opened, and listen, before it says that it is in sync.
        let is_restored = home.dossier_records(&id.0).provenance() == Provenance::Copied;
        (saved_stamp == stamp(home, id) && !is_restored).then_some(summary)
    }

    /// The name that a dossier had when it was last closed.
    pub(crate) fn last_title(home: &Home, id: OpId) -> Option<String> {
        // The summaries of earlier versions differ only in what follows the title.
        let bytes = home.dossier_records(&id.0).get(record::SUMMARY).ok()??;
        let from = &mut Reader::new(&bytes);
        from.bytes(usize::MAX, "a stamp").and_then(|_| from.bytes(usize::MAX, "a hello")).ok()?;
        from.option(|from| from.text(usize::MAX, "a title").map(String::from)).ok()?
    }

    /// The saved one, with the [`stamp`] that the log then had.
    fn read(home: &Home, id: OpId) -> Option<(Vec<u8>, Self)> {
        let bytes = home.dossier_records(&id.0).get(record::SUMMARY).ok()??;
        let from = &mut Reader::new(&bytes);
        Some((from.bytes(usize::MAX, "a stamp").ok()?.into(), Self::decode(id, from).ok()?))
    }

    fn decode(id: OpId, from: &mut Reader) -> Result<Self, Malformed> {
        const WHAT: &str = "a summary";
        let part = |from: &mut Reader| from.bytes(usize::MAX, WHAT).map(Vec::from);
        let pointer = |from: &mut Reader| Ok((OpId::decode(from)?, Key::decode(from)?));
        Ok(Self {
            id,
            hello: Hello::decode(from.bytes(usize::MAX, WHAT)?)?,
            title: from.option(|from| from.text(usize::MAX, WHAT).map(String::from))?,
            moved_to: from.option(OpId::decode)?,
            role: from.option(|from| from.text(usize::MAX, WHAT)?.parse())?,
            operations: from.number()?,
            permissions: from.number()?,
            unseatings: from.number()?,
            complete: from.flag()?,
            damaged: from.flag()?,
            is_withholding: from.flag()?,
            members: from.list(usize::MAX, WHAT, Key::decode)?,
            admins: from.list(usize::MAX, WHAT, Key::decode)?,
            named: from.list(usize::MAX, WHAT, Key::decode)?,
            dialled: from.list(usize::MAX, WHAT, Key::decode)?,
            spares: from.list(usize::MAX, WHAT, Key::decode)?,
            hubs: from.list(usize::MAX, WHAT, decode_hub)?,
            hubs_in_use: HubsInUse::default(),
            moved_from: from.option(OpId::decode)?,
            spent_grants: from.list(usize::MAX, WHAT, OpId::decode)?,
            introduction: OwnIntroduction {
                chain: from.list(usize::MAX, WHAT, part)?,
                clearing: Clearing::known(from.list(usize::MAX, WHAT, part)?),
            },
            pointers: BTreeSet::from_iter(from.list(usize::MAX, WHAT, pointer)?),
            footing: Digest::decode(from)?,
        })
    }
}

/// The size and age of a dossier's log, of its write-ahead log, and of what is set aside from it. The
/// anchor, which each removal renews, tells an old summary that is put back together with its log.
fn stamp(home: &Home, id: OpId) -> Vec<u8> {
    let log = home.log_file(&id.0);
    let files = [log.with_extension("db-wal"), log, home.set_aside_file(&id.0)];
    let mut stamp = vec![VERSION];
    stamp.put_number(home.dossier_records(&id.0).anchored_serial());
    for file in files.iter().filter_map(|path| path.metadata().ok()).filter(|file| file.len() > 0) {
        let modified = file.modified().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        stamp.put(&file.len().to_le_bytes());
        stamp.put(&modified.unwrap_or_default().as_nanos().to_le_bytes());
    }
    stamp
}
