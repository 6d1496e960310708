//! The slow part of a visit, which needs no replica: compressing, sealing and signing what goes,
//! and checking and opening what comes.

use std::collections::BTreeMap;

use tideline_core::{
    Key, OpId, Signature, Signer, graph::Name, limits::PACK_WORK, verify, verify_all,
};
use tideline_sync::Incoming;

use crate::{
    cipher::{self, Entropy, Part},
    key::ParcelKey,
    label::{Grounds, Label},
    limits,
    posting::Outgoing,
    slip::Slip,
    wire::{
        Audience, Collect, KeyId, Listed, ListedKey, MailboxId, Page, Parcel, Refusal, Reply,
        Request, Serial, WrappedKey,
    },
};

/// A request that is not yet sealed.
#[derive(Debug)]
pub struct Draft(pub(crate) Drafted);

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

#[derive(Debug)]
pub(crate) enum Contents {
    /// A page, with its slips and parcels taken out and opened. There is no slip for one that was bad.
    Page(Page, Vec<Option<(Key, Slip)>>, Vec<Received>),
    /// Each body, with its size when sealed.
    Bodies(Vec<(Serial, Body, usize)>),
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
    /// Whether this is the last parcel of the user's latest post.
    pub is_receipt: bool,
}

#[derive(Debug)]
pub(crate) enum Body {
    /// It is still at the hub.
    Absent(BodyKey),
    /// It is a pack that has been decrypted, and is unpacked only when its turn comes.
    Packed(Vec<u8>),
    Checked(Incoming),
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

    /// Checks it, if that was put off.
    pub fn unpack(&mut self, dossier: OpId) {
        if let Self::Packed(frame) = self {
            *self = Incoming::check(dossier, frame).map_or(Self::Bad, Self::Checked);
        }
    }
}

/// What it takes to fetch a body and open it.
#[derive(Clone, Copy)]
pub(crate) struct BodyKey {
    pub serial: Serial,
    secret: [u8; 32],
    hash: [u8; 32],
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
    /// The keys that have been unwrapped, by poster and id.
    keys: BTreeMap<(Key, KeyId), (ParcelKey, Audience)>,
    /// The audience that the last request said it knew.
    members: Audience,
    /// The bodies that the last request asked for.
    fetching: Vec<BodyKey>,
    /// The signature of the last parcel that was posted.
    last_posted: Option<Signature>,
    /// A key that was wrapped ahead of the post that needs it.
    wrapped: Option<WrappedKey>,
}

impl Sealer {
    /// The sealer of the person whose secret key is `seed`.
    pub fn new(seed: [u8; 32], dossier: OpId) -> Self {
        let (signer, members) = (Signer::from_seed(seed), Audience::new([]));
        Self {
            seed,
            signer,
            dossier,
            keys: BTreeMap::new(),
            members,
            fetching: Vec::new(),
            last_posted: None,
            wrapped: None,
        }
    }

    /// Wraps a key, unless the hub holds it already. That takes about 50 ms for 300 people, so a host
    /// may have a second sealer do it while packs are taken, and have the first [keep](Self::keep) it.
    pub fn wrap_ahead(&self, draft: &KeyDraft, random: &[u8; 32]) -> Option<WrappedKey> {
        let key = self.own_key(&draft.audience, draft.generation);
        let is_new = !draft.posted_keys.contains(&key.id);
        is_new.then(|| key.wrap(&draft.audience, &mut Entropy::new(random)))
    }

    /// Keeps a wrapped key for the next post that needs it.
    pub fn keep(&mut self, wrapped: Option<WrappedKey>) {
        self.wrapped = wrapped;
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
                Request::Fetch {
                    mailbox,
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
            } => {
                let mut keys = Vec::new();
                let mut seal = |audience: &Audience, label: &[u8], frame| {
                    let key = self.own_key(audience, generation);
                    if !posted_keys.contains(&key.id) {
                        posted_keys.push(key.id);
                        let wrapped = self.wrapped.take_if(|wrapped| wrapped.id == key.id);
                        keys.push(wrapped.unwrap_or_else(|| key.wrap(audience, entropy)));
                    }
                    self.seal_parcel(&key, label, frame, entropy)
                };
                let parcels = Vec::from_iter(outgoing.into_iter().map(|it| {
                    seal(&it.audience, &it.label.encode(&it.grounds), it.body.map(|it| it.encode()))
                }));
                let slip = slip.map(|it| Box::new(seal(&members, &it.encode(), None)));
                self.last_posted = parcels.last().map(|it| it.signature).or(self.last_posted);
                self.members = members;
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
        let body =
            frame.map(|it| cipher::seal(&key.secret, Part::Body, &it, entropy)).unwrap_or_default();
        let label = cipher::seal(&key.secret, Part::Label, label, entropy);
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

    /// Opens the reply to the last request. Whatever is wrong with one parcel spoils no other.
    pub fn open(&mut self, reply: Reply) -> Opened {
        Opened(match reply {
            Reply::Refused(refusal) => Contents::Refused(refusal),
            Reply::Bodies(bodies) => {
                let mut allowance = limits::UNPACKED_WORK;
                let open = |(key, body): (&BodyKey, Vec<u8>)| {
                    (key.serial, self.open_body(key, &body, &mut allowance), body.len())
                };
                Contents::Bodies(self.fetching.iter().zip(bodies).map(open).collect())
            }
            Reply::Page(mut page) => {
                let keys = page.keys.iter().map(|key| (key.poster, self.unwrap(key, &page)));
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

    fn unwrap(&mut self, listed: &ListedKey, page: &Page) -> Option<(ParcelKey, Audience)> {
        let &ListedKey { id, poster, audience, ref wrap } = listed;
        if let Some(known) = self.keys.get(&(poster, id)) {
            return Some(known.clone());
        }
        let audience =
            page.audiences.iter().chain([&self.members]).find(|it| it.id() == audience)?;
        let key = ParcelKey::unwrap(
            wrap,
            &self.seed,
            id,
            (MailboxId::of(self.dossier), poster, audience),
        )?;
        if self.keys.len() >= limits::CACHED_KEYS {
            self.keys.clear();
        }
        Some(self.keys.entry((poster, id)).or_insert((key, audience.clone())).clone())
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
        let body_key = BodyKey { serial, secret: key.secret, hash: parcel.body_hash };
        let body = if parcel.body.is_empty() {
            Body::Absent(body_key)
        } else {
            self.open_body(&body_key, &parcel.body, allowance)
        };
        let is_receipt = self.last_posted == Some(parcel.signature);
        Some(Unsealed { key: key.id, audience: audience.clone(), label, grounds, body, is_receipt })
    }

    fn open_body(&self, key: &BodyKey, sealed: &[u8], allowance: &mut u64) -> Body {
        let frame = cipher::open(&key.secret, Part::Body, sealed)
            .filter(|_| blake3::hash(sealed) == key.hash);
        frame.map_or(Body::Bad, |frame| Body::of(self.dossier, frame, allowance))
    }
}

fn open_slip(Listed { key_index, parcel, .. }: &Listed, keys: &[PageKey]) -> Option<(Key, Slip)> {
    let (poster, Some((key, _))) = keys.get(*key_index as usize)? else { return None };
    let is_genuine = parcel.key == key.id && verify(*poster, &parcel.message(), &parcel.signature);
    let bytes = cipher::open(&key.secret, Part::Label, &parcel.label).filter(|_| is_genuine)?;
    Some((*poster, Slip::decode(&bytes).ok()?))
}
