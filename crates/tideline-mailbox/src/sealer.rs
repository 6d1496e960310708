//! The slow part of a visit, which needs no replica: compressing, sealing and signing what goes,
//! and checking and opening what comes.

use std::{
    collections::VecDeque,
    sync::{Mutex, OnceLock, PoisonError},
};

use tideline_core::{
    Key, Op, OpId, Signature, Signer,
    graph::{Graph, Name},
    limits::PACK_WORK,
    verify, verify_all,
};
use tideline_sync::Incoming;

use crate::{
    Bookmark,
    cipher::{self, Entropy, Part},
    key::ParcelKey,
    keyring::Keyring,
    known::Known,
    label::{Grounds, Label},
    limits,
    posting::Outgoing,
    shelf,
    slip::Slip,
    wire::{
        Audience, Collect, KeyId, Listed, ListedKey, MailboxId, Page, Parcel, Refusal, Reply,
        Request, Serial, Spelling,
    },
};

/// A request that is not yet sealed.
#[derive(Debug)]
pub struct Draft(pub(crate) Drafted);

/// What kind of request it is, for a log.
impl std::fmt::Display for Draft {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let parcels = match &self.0 {
            Drafted::Fetch(bodies) => return write!(out, "fetch {}", bodies.len()),
            Drafted::Exchange { parcels, .. } => parcels,
        };
        out.write_str("list")?;
        parcels.iter().try_for_each(|it| write!(out, "+{}", it.label.kind()))
    }
}

#[derive(Debug)]
pub(crate) enum Drafted {
    Exchange {
        parcels: Vec<Outgoing>,
        /// It is sealed for `members`.
        slip: Option<Slip>,
        is_urgent: bool,
        generation: u32,
        /// The keys whose wraps need not be sent.
        posted_keys: Vec<KeyId>,
        collect: Box<Collect>,
        /// The audience that `collect` says is known.
        members: Audience,
        known: Known,
    },
    Fetch(Vec<BodyKey>),
}

/// The key under which a visit will probably post.
#[derive(Debug)]
pub struct KeyDraft {
    pub(crate) audience: Audience,
    pub(crate) generation: u32,
    pub(crate) posted_keys: Vec<KeyId>,
}

/// A reply that has been opened.
#[derive(Debug)]
pub struct Opened(pub(crate) Contents);

impl Opened {
    /// How many operations its labels name.
    pub fn names(&self) -> usize {
        self.parcels().map(|it| it.names().len()).sum()
    }

    /// Finds those in a copy of the graph, which any thread can do, so that the visit need not.
    pub fn look_up(&self, graph: &Graph) {
        self.parcels().for_each(|it| _ = it.held_ends(graph));
    }

    fn parcels(&self) -> impl Iterator<Item = &Unsealed> {
        let parcels = if let Contents::Page(_, _, parcels) = &self.0 { &parcels[..] } else { &[] };
        parcels.iter().filter_map(|it| it.contents.as_ref())
    }
}

/// The kinds and sizes of what it holds, for a log. A star marks a parcel whose body is still at the hub.
impl std::fmt::Display for Opened {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match &self.0 {
            Contents::Page(page, _, parcels) => {
                write!(out, "{} keys, {} audiences", page.keys.len(), page.audiences.len())?;
                parcels.iter().try_for_each(|Received { contents, size_bytes, .. }| {
                    let kind = contents.as_ref().map_or("bad", |it| it.label.kind());
                    let is_absent =
                        matches!(contents, Some(Unsealed { body: Body::Absent(_), .. }));
                    write!(out, ", {kind} {size_bytes}{}", if is_absent { "*" } else { "" })
                })
            }
            Contents::Bodies(bodies) => bodies.iter().try_for_each(|it| write!(out, "{} ", it.2)),
            Contents::Refused(why) => why.fmt(out),
        }
    }
}

#[derive(Debug)]
pub(crate) enum Contents {
    /// A page, with its slips and parcels taken out and opened. There is no slip for one that was bad.
    Page(Page, Vec<Option<(Key, Slip)>>, Vec<Received>),
    /// Each body, with its size when sealed.
    Bodies(Vec<(BodyKey, Body, usize)>),
    Refused(Refusal),
}

/// A parcel from a page.
#[derive(Debug)]
pub(crate) struct Received {
    pub serial: Serial,
    /// Who the hub says posted it, which is proven if there are `contents`.
    pub poster: Key,
    /// The size of its sealed label, and of its body once that has come.
    pub size_bytes: usize,
    /// There are none if its signature, its wrap or its label was bad.
    pub contents: Option<Unsealed>,
}

impl Received {
    pub fn is_receipt(&self) -> bool {
        self.contents.as_ref().is_some_and(|it| it.is_receipt)
    }

    pub fn holds_pack(&self) -> bool {
        self.contents.as_ref().is_some_and(|it| matches!(it.label, Label::Pack { .. }))
    }

    /// The last operations of its pack, if it has one.
    pub fn ends(&self) -> &[Name] {
        match &self.contents {
            Some(Unsealed { label: Label::Pack { ends, .. }, .. }) => ends,
            _ => &[],
        }
    }

    pub fn has_parts(&self) -> bool {
        self.contents.as_ref().is_some_and(|it| matches!(it.body, Body::Parts(_)))
    }

    pub fn holds_bare(&self) -> bool {
        self.contents.as_ref().is_some_and(|it| matches!(it.label, Label::Bare { .. }))
    }

    pub fn holds_notices(&self) -> bool {
        self.contents.as_ref().is_some_and(|it| matches!(it.label, Label::Notices { .. }))
    }
}

#[derive(Debug)]
pub(crate) struct Unsealed {
    pub key: KeyId,
    pub audience: Audience,
    pub label: Label,
    pub grounds: Grounds,
    pub body: Body,
    /// How a label of the user's could pass that body on, if this program sealed it.
    pub as_part: shelf::Part,
    /// Whether this is the last parcel of the user's latest post.
    pub is_receipt: bool,
    held_ends: OnceLock<Vec<Op>>,
    /// The first few of those, until all are here.
    first_held_ends: Mutex<Vec<Op>>,
}

impl Unsealed {
    fn names(&self) -> &[Name] {
        match &self.label {
            Label::Pack { ends: names, .. } | Label::Copy { tips: names, .. } => names,
            _ => &[],
        }
    }

    /// The operations that the label of a pack or a copy names, if they are all here. Finding each may take
    /// some hashing, and a first copy has 100,000, so that is done once.
    pub fn held_ends(&self, graph: &Graph) -> Option<&[Op]> {
        if self.held_ends.get().is_none() {
            let mut found = self.first_held_ends.lock().unwrap_or_else(PoisonError::into_inner);
            for name in &self.names()[found.len()..] {
                found.push(graph.locate(name)?);
            }
            _ = self.held_ends.set(std::mem::take(&mut found));
        }
        self.held_ends.get().map(Vec::as_slice)
    }
}

#[derive(Debug)]
pub(crate) enum Body {
    /// It is still at the hub.
    Absent(BodyKey),
    /// It has been decrypted, and is checked only if it is needed when its turn comes.
    Packed(Vec<u8>),
    Checked(Incoming),
    /// It is in several packs, of which these are still to be taken. Each comes with its [count](shelf::Part::count).
    Parts(VecDeque<(u32, Body)>),
    /// There was none, or it was gone, altered or malformed.
    Bad,
}

impl Body {
    /// Checks a frame, unless it is a pack and the `allowance` of work for those is used up.
    fn of(dossier: OpId, frame: Vec<u8>, allowance: &mut u64) -> Self {
        let is_pack = Incoming::is_pack(&frame);
        if is_pack && *allowance == 0 {
            return Self::Packed(frame);
        }
        let checked = Incoming::check(dossier, &frame).ok();
        if is_pack {
            *allowance =
                allowance.saturating_sub(checked.as_ref().map_or(PACK_WORK, Incoming::work));
        }
        checked.map_or(Self::Bad, Self::Checked)
    }

    /// Itself, or its parts.
    pub fn pieces(&self) -> Vec<&Self> {
        match self {
            Self::Parts(parts) => parts.iter().map(|(_, it)| it).collect(),
            whole => vec![whole],
        }
    }

    /// Where the body with this key is awaited, if it is.
    pub fn place_for(&mut self, key: BodyKey) -> Option<&mut Self> {
        match self {
            Self::Absent(it) if *it == key => Some(self),
            Self::Parts(parts) => parts.iter_mut().find_map(|(_, it)| it.place_for(key)),
            _ => None,
        }
    }

    /// Checks it, if that was put off.
    pub fn unpack(&mut self, dossier: OpId) {
        if let Self::Packed(frame) = self {
            *self = Incoming::check(dossier, frame).map_or(Self::Bad, Self::Checked);
        }
    }
}

/// What it takes to fetch a body and open it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct BodyKey {
    pub serial: Serial,
    secret: [u8; 32],
    hash: [u8; 32],
    /// Whether the secret is the body's own key, from a label that [passes it on](shelf), and not its parcel key.
    is_part: bool,
}

impl std::fmt::Debug for BodyKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "BodyKey({})", self.serial)
    }
}

/// The poster of one of a page's keys, and what that unwrapped to.
type PageKey = (Key, Option<(ParcelKey, Audience)>);

/// Seals one laptop's requests to one mailbox, and opens the replies.
pub struct Sealer {
    seed: [u8; 32],
    signer: Signer,
    dossier: OpId,
    keys: Keyring,
    /// What the replica held when the last page was asked for.
    known: Known,
    /// The audience that the last request said it knew.
    members: Audience,
    /// The bodies that the last request asked for.
    fetching: Vec<BodyKey>,
    /// The signature of the last parcel that was posted.
    last_posted: Option<Signature>,
}

impl Sealer {
    /// The sealer of the person whose secret key is `seed`.
    pub fn new(seed: [u8; 32], dossier: OpId) -> Self {
        let (signer, members) = (Signer::from_seed(seed), Audience::new([]));
        Self {
            seed,
            signer,
            dossier,
            keys: Keyring::default(),
            known: Known::default(),
            members,
            fetching: Vec::new(),
            last_posted: None,
        }
    }

    /// Another for the same person and dossier, at this hub or another. The two share the keys that they work out.
    pub fn twin(&self) -> Self {
        Self { keys: self.keys.clone(), ..Self::new(self.seed, self.dossier) }
    }

    /// Wraps a key, unless the hub holds it already. That takes about 50 ms for 300 people, so a host
    /// may have a [twin](Self::twin) do it while packs are taken.
    pub fn wrap_ahead(&self, draft: &KeyDraft, random: &[u8; 32]) {
        let key = self.own_key(&draft.audience, draft.generation);
        if !draft.posted_keys.contains(&key.id) {
            self.keys.wrapped(key.id, || key.wrap(&draft.audience, &mut Entropy::new(random)));
        }
    }

    fn own_key(&self, audience: &Audience, generation: u32) -> ParcelKey {
        let poster = (self.signer.key(), &self.seed);
        ParcelKey::derive(poster, MailboxId::of(self.dossier), audience, generation)
    }

    /// Seals a draft. `random` must be secret, and drawn afresh for each call.
    pub fn seal(&mut self, draft: Draft, random: &[u8; 32]) -> Request {
        let (mailbox, entropy) = (MailboxId::of(self.dossier), &mut Entropy::new(random));
        match draft.0 {
            Drafted::Fetch(bodies) => {
                self.fetching = bodies;
                let has_parts = self.fetching.iter().any(|it| it.is_part);
                Request::Fetch {
                    mailbox,
                    hashes: self.fetching.iter().filter(|_| has_parts).map(|it| it.hash).collect(),
                    serials: self.fetching.iter().map(|it| it.serial).collect(),
                }
            }
            Drafted::Exchange {
                parcels: outgoing,
                slip,
                is_urgent,
                generation,
                mut posted_keys,
                collect,
                members,
                known,
            } => {
                let mut keys = Vec::new();
                let mut seal = |audience: &Audience, label: &[u8], frame| {
                    let key = self.own_key(audience, generation);
                    if !posted_keys.contains(&key.id) {
                        posted_keys.push(key.id);
                        keys.push(self.keys.wrapped(key.id, || key.wrap(audience, entropy)));
                    }
                    self.seal_parcel(&key, label, frame, entropy)
                };
                let parcels = Vec::from_iter(outgoing.into_iter().map(|it| {
                    seal(&it.audience, &it.label.encode(&it.grounds), it.body.map(|it| it.encode()))
                }));
                let slip = slip.map(|it| Box::new(seal(&members, &it.encode(), None)));
                self.last_posted = parcels.last().map(|it| it.signature).or(self.last_posted);
                (self.members, self.known) = (members, known);
                Request::Exchange { mailbox, keys, parcels, slip, is_urgent, collect: *collect }
            }
        }
    }

    fn seal_parcel(
        &self,
        key: &ParcelKey,
        label: &[u8],
        frame: Option<Vec<u8>>,
        entropy: &mut Entropy,
    ) -> Parcel {
        let salt = entropy.array();
        let body =
            frame.map(|it| cipher::seal(&key.secret, Part::Body, &it, salt)).unwrap_or_default();
        let label = cipher::seal(&key.secret, Part::Label, label, salt);
        let mut parcel = Parcel {
            key: key.id,
            label,
            body_hash: blake3::hash(&body).into(),
            signature: [0; 64],
            body,
        };
        parcel.signature = self.signer.sign(&parcel.message());
        parcel
    }

    /// Opens the reply to a request that a `bookmark` has made.
    pub fn open_for(mut self, bookmark: &Bookmark, reply: Reply) -> Opened {
        self.members = bookmark.members.clone().unwrap_or(self.members);
        self.open(reply)
    }

    /// The same, but checks no body.
    pub fn open_labels_for(mut self, bookmark: &Bookmark, reply: Reply) -> Opened {
        self.known = Known::everything();
        self.open_for(bookmark, reply)
    }

    /// Opens the reply to the last request. Whatever is wrong with one parcel spoils no other.
    pub fn open(&mut self, reply: Reply) -> Opened {
        Opened(match reply {
            Reply::Refused(refusal) => Contents::Refused(refusal),
            Reply::Bodies(bodies) => {
                let mut allowance = limits::UNPACKED_WORK;
                let open = |(key, body): (&BodyKey, Vec<u8>)| {
                    (*key, self.open_body(key, &body, &mut allowance), body.len())
                };
                Contents::Bodies(self.fetching.iter().zip(bodies).map(open).collect())
            }
            Reply::Page(mut page) => {
                let audiences = Spelling::read_all(&page.audiences, &self.members);
                let keys = page.keys.iter().map(|key| (key.poster, self.unwrap(key, &audiences)));
                let keys = Vec::from_iter(keys);
                let slips = page.slips.drain(..).map(|it| open_slip(&it, &keys)).collect();
                let parcels = self.open_parcels(std::mem::take(&mut page.parcels), &keys);
                // A parcel is a receipt only once, though a visit may go back and read it again.
                self.last_posted.take_if(|_| parcels.iter().any(Received::is_receipt));
                Contents::Page(page, slips, parcels)
            }
        })
    }

    fn open_parcels(&self, listed: Vec<Listed>, keys: &[PageKey]) -> Vec<Received> {
        let (first, second) = listed.split_at(listed.len() / 2);
        if second.len() < limits::PARCELS_FOR_A_THREAD {
            return self.open_listed(&listed, keys);
        }
        // Checking the signatures of a long page takes as long as a round trip.
        std::thread::scope(|scope| {
            let other = scope.spawn(|| self.open_listed(second, keys));
            let mut received = self.open_listed(first, keys);
            received.extend(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
            received
        })
    }

    fn open_listed(&self, listed: &[Listed], keys: &[PageKey]) -> Vec<Received> {
        let listed = listed.iter().filter_map(|it| Some((keys.get(it.key_index as usize)?, it)));
        let signed = |((poster, _), it): (&(Key, _), &Listed)| {
            (*poster, it.parcel.message(), it.parcel.signature)
        };
        let are_all_genuine = verify_all(listed.clone().map(signed));
        let mut allowance = limits::UNPACKED_WORK;
        let open =
            |((poster, key), Listed { serial, parcel, .. }): (&(Key, Option<_>), &Listed)| {
                let is_genuine =
                    are_all_genuine || verify(*poster, &parcel.message(), &parcel.signature);
                let key = key.as_ref().filter(|_| is_genuine);
                let contents =
                    key.and_then(|key| self.open_parcel(*serial, parcel, key, &mut allowance));
                Received {
                    serial: *serial,
                    poster: *poster,
                    size_bytes: parcel.label.len() + parcel.body.len(),
                    contents,
                }
            };
        listed.map(open).collect()
    }

    fn unwrap(&self, listed: &ListedKey, audiences: &[Audience]) -> Option<(ParcelKey, Audience)> {
        let &ListedKey { id, poster, audience, ref wrap } = listed;
        self.keys.unwrapped((poster, id), || {
            let audience = audiences.iter().find(|it| it.id() == audience)?;
            let context = (MailboxId::of(self.dossier), poster, audience);
            Some((ParcelKey::unwrap(wrap, &self.seed, id, context)?, audience.clone()))
        })
    }

    fn open_parcel(
        &self,
        serial: Serial,
        parcel: &Parcel,
        (key, audience): &(ParcelKey, Audience),
        allowance: &mut u64,
    ) -> Option<Unsealed> {
        let label = cipher::open(&key.secret, Part::Label, &parcel.label)
            .filter(|_| parcel.key == key.id)?;
        let (label, grounds) = Label::decode(&label).ok()?;
        let body_key =
            BodyKey { serial, secret: key.secret, hash: parcel.body_hash, is_part: false };
        let own_key = cipher::one_use_key(&key.secret, Part::Body, parcel.label.first_chunk()?);
        let as_part = shelf::Part { serial, key: own_key, hash: parcel.body_hash, count: 0 };
        let absent = |&shelf::Part { serial, key: secret, hash, count }: &_| {
            (count, Body::Absent(BodyKey { serial, secret, hash, is_part: true }))
        };
        let body = if let Label::Pack { parts, .. } = &label
            && !parts.is_empty()
        {
            Body::Parts(parts.iter().map(absent).collect())
        } else if parcel.body.is_empty() {
            Body::Absent(body_key)
        } else if self.known.has_body_of(&label) {
            decrypt_body(&body_key, &parcel.body).map_or(Body::Bad, Body::Packed)
        } else {
            self.open_body(&body_key, &parcel.body, allowance)
        };
        let is_receipt = self.last_posted == Some(parcel.signature);
        Some(Unsealed {
            key: key.id,
            audience: audience.clone(),
            label,
            grounds,
            body,
            as_part,
            is_receipt,
            held_ends: OnceLock::new(),
            first_held_ends: Mutex::default(),
        })
    }

    fn open_body(&self, key: &BodyKey, sealed: &[u8], allowance: &mut u64) -> Body {
        decrypt_body(key, sealed).map_or(Body::Bad, |it| Body::of(self.dossier, it, allowance))
    }
}

fn decrypt_body(key: &BodyKey, sealed: &[u8]) -> Option<Vec<u8>> {
    let frame = match key.is_part {
        true => cipher::open_under(&key.secret, sealed),
        false => cipher::open(&key.secret, Part::Body, sealed),
    };
    frame.filter(|_| blake3::hash(sealed) == key.hash)
}

fn open_slip(Listed { key_index, parcel, .. }: &Listed, keys: &[PageKey]) -> Option<(Key, Slip)> {
    let (poster, Some((key, _))) = keys.get(*key_index as usize)? else { return None };
    let is_genuine = parcel.key == key.id && verify(*poster, &parcel.message(), &parcel.signature);
    let bytes = cipher::open(&key.secret, Part::Label, &parcel.label).filter(|_| is_genuine)?;
    Some((*poster, Slip::decode(&bytes).ok()?))
}
