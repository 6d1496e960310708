//! Packs: how operations travel and are stored. `docs/FORMAT.md` gives the bytes.
//!
//! A pack holds operations ancestors first, with no ids: the receiver computes those. Links are
//! short references along *lanes*, each a path in one log. A signature proves all that its operation
//! reaches by `prev`, so a pack carries only these:
//!
//! - one for the last edit on each branch;
//! - one for every permission operation;
//! - one for each edit in the `after` of a revocation, so that whoever holds a revocation can
//!   prove exactly its past to the person it removes, without showing them anything later.
//!
//! The same pack can be written in *rows*, which is how it is stored and read, or in *columns*, which
//! compress better. Every lane begins at an operation that the pack links, so a pack can be read whenever
//! its own past is held, although later work on those branches has been lost, declined or set aside.
//!
//! # What one replica accepted, the next accepts
//!
//! 1. A pack is limited only by its *work*, which bounds its bytes and the time to take it.
//! 2. Operations enter a graph only between *seams*: places where every branch ends in a kept
//!    signature, and which are never more than one pack's work apart.
//! 3. Leaving operations out of a block, or cutting it anew at another replica, adds no work.
//!
//! So a sender can always end a pack at its next seam, whatever the receiver holds.

mod columns;
mod confinement;
mod lanes;
mod orphans;
mod read;
mod scout;
mod select;
mod skim;
mod stranded;
mod stranded_outlook;
mod stranded_tree;
mod witness;
mod work;
mod write;

use std::collections::{BTreeMap, BTreeSet};

pub use orphans::{Fate, OrphanBuffer, OrphanLimits};
pub use select::PackOptions;
pub use stranded::{StrandedCorrection, StrandedText};
pub use stranded_outlook::Outlook;
pub(crate) use stranded_outlook::Precedent;
use witness::ShortWitness;
pub use witness::Signed;
pub(crate) use witness::Witness;
pub use work::Filling;
pub(crate) use write::Body;

use crate::{
    Digest, Key, Log, Malformed, Op, OpId, Proof, Refusal, Signature, Unprovable,
    codec::{Put, Reader},
    graph::{Graph, Name, Piece, ShortName},
    limits, verify_all,
};

/// The first byte of a pack.
pub const VERSION: u8 = 3;
/// The first byte of a pack in [`columns`].
const VERSION_IN_COLUMNS: u8 = 4;
/// What is added to either in a lean pack that has short witnesses.
const WITH_SHORT_WITNESSES: u8 = 0x80;

/// The first byte of a record: one kind, and for edits any of the flags.
mod tag {
    pub const KIND: u8 = 0b0011;
    pub const TYPING: u8 = 0;
    pub const ERASING: u8 = 1;
    pub const EDIT: u8 = 2;
    pub const PERMISSION: u8 = 3;
    pub const HAS_AFTER: u8 = 0b0100;
    pub const HAS_CLAIMS: u8 = 0b1000;
}

/// Where a lane begins.
#[derive(Clone, Copy, Debug)]
enum LaneStart {
    /// Before this author's first edit.
    Empty(Key),
    /// At an operation that the receiver holds, or that comes earlier in the pack.
    At(Name),
    /// The same, in a lean pack.
    AtShort(ShortName),
}

impl LaneStart {
    /// The operation at which it begins, if that is here.
    fn locate(&self, graph: &Graph) -> Option<Op> {
        match self {
            Self::Empty(_) => None,
            Self::At(name) => graph.locate(name),
            Self::AtShort(name) => graph.locate_short(name),
        }
    }

    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Empty(author) => {
                out.put_byte(0);
                out.put(&author.0);
            }
            Self::At(name) => {
                out.put_byte(1);
                name.encode(out);
            }
            Self::AtShort(name) => {
                out.put_byte(2);
                name.encode(out);
            }
        }
    }

    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        match from.byte()? {
            0 => Key::decode(from).map(Self::Empty),
            1 => Name::decode(from).map(Self::At),
            2 => ShortName::decode(from).map(Self::AtShort),
            _ => Err(Malformed::Unknown("kind of lane")),
        }
    }
}

/// The first fields of a pack, which say how much it will ask of its receiver.
struct Header {
    is_in_columns: bool,
    operations: usize,
    work: u64,
    short_witnesses: usize,
    witnesses: usize,
}

impl Header {
    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let first = from.byte()?;
        let is_in_columns = match first & !WITH_SHORT_WITNESSES {
            VERSION => false,
            VERSION_IN_COLUMNS => true,
            _ => return Err(Malformed::Unknown("version of the pack format")),
        };
        let short_witnesses = match first & WITH_SHORT_WITNESSES {
            0 => 0,
            _ => from.count(limits::SHORT_WITNESSES, "the list of short proofs")?,
        };
        let work = from.count(limits::PACK_WORK as usize, "the work of a pack")?;
        Ok(Self {
            operations: from.count(work / work::KEYSTROKE as usize, "the number of operations")?,
            witnesses: from.count(work / work::SIGNATURE as usize, "the list of proofs")?,
            short_witnesses,
            work: work as u64,
            is_in_columns,
        })
    }

    fn encode(&self) -> Vec<u8> {
        let mut out = vec![if self.is_in_columns { VERSION_IN_COLUMNS } else { VERSION }];
        if self.short_witnesses > 0 {
            out[0] |= WITH_SHORT_WITNESSES;
            out.put_count(self.short_witnesses);
        }
        for count in [self.work as usize, self.operations, self.witnesses] {
            out.put_count(count);
        }
        out
    }
}

/// A pack whose framing is sound. Nothing in it is believed yet.
#[derive(Clone, Debug)]
pub struct Pack {
    operations: usize,
    /// Reading stops as soon as the records have taken more work than this.
    work: u64,
    witnesses: Vec<Witness>,
    short_witnesses: Vec<ShortWitness>,
    lanes: Vec<LaneStart>,
    /// What the typing records type, apart from them so that it compresses as prose.
    typed: String,
    records: Vec<u8>,
    size_bytes: usize,
    /// Whether it is refused if it brings a setting whose hub is withheld.
    needs_hubs: bool,
}

impl Pack {
    /// Checks the framing. The records can be read only against a graph.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.len() > limits::PACK_BYTES {
            return Err(Malformed::TooLarge("a pack"));
        }
        let from = &mut Reader::new(bytes);
        let header = Header::decode(from)?;
        if header.is_in_columns {
            return Ok(Self { size_bytes: bytes.len(), ..columns::decode(&header, from)? });
        }
        let Header { operations, work, witnesses, short_witnesses, .. } = header;
        Ok(Self {
            operations,
            work,
            witnesses: (0..witnesses).map(|_| Witness::decode(from)).collect::<Result<_, _>>()?,
            short_witnesses: (0..short_witnesses)
                .map(|_| ShortWitness::decode(from))
                .collect::<Result<_, _>>()?,
            lanes: from.list(work as usize, "the list of lanes", LaneStart::decode)?,
            typed: from.text(work as usize, "the typed text")?.into(),
            records: from.rest().into(),
            size_bytes: bytes.len(),
            needs_hubs: false,
        })
    }

    /// The same, to be refused if it brings a setting whose hub is withheld. A member's copy takes no
    /// other, or a colleague could hide a hub from it, and so the removals that wait there.
    pub fn with_hubs(self) -> Self {
        Self { needs_hubs: true, ..self }
    }

    /// The fewest bytes that may carry this encoded pack over a network, however well it compresses.
    /// All that a receiver does before it knows the pack to be false is then linear in what it was
    /// sent. Only the header is read.
    pub fn least_frame_bytes(bytes: &[u8]) -> Result<usize, Malformed> {
        let header = Header::decode(&mut Reader::new(bytes))?;
        let for_work = header.work.div_ceil(limits::WORK_PER_FRAME_BYTE) as usize;
        Ok(for_work.max((header.witnesses + header.short_witnesses) * size_of::<Signature>()))
    }

    /// Cuts an encoded pack into its columns, or else into its signatures and names, its typed text
    /// and its records. They have nothing in common, so each compresses better alone.
    pub fn sections(bytes: &[u8]) -> Result<Vec<&[u8]>, Malformed> {
        let from = &mut Reader::new(bytes);
        if Header::decode(from)?.is_in_columns {
            return columns::sections(bytes, from);
        }
        let pack = Self::decode(bytes)?;
        let (rest, records) = bytes.split_at(bytes.len() - pack.records.len());
        let (names, typed) = rest.split_at(rest.len() - pack.typed.len());
        Ok(vec![names, typed, records])
    }

    /// The most work that reading it can take.
    pub fn work(&self) -> u64 {
        self.work
    }

    /// The most work that staging it can take: that of reading it, and of checking its short witnesses.
    fn staging_work(&self) -> u64 {
        self.work + self.short_witnesses.len() as u64 * work::SHORT_WITNESS
    }

    /// Whether it finds any operation by a short name.
    fn has_short_names(&self) -> bool {
        !self.short_witnesses.is_empty()
            || self.lanes.iter().any(|lane| matches!(lane, LaneStart::AtShort(_)))
    }

    /// How many operations it says that it holds.
    pub fn operations(&self) -> usize {
        self.operations
    }

    /// How many signatures it carries.
    pub fn signatures(&self) -> usize {
        self.witnesses.len() + self.short_witnesses.len()
    }

    /// The length of its encoding.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The operations that it claims to be signed. Whoever holds them all needs nothing from it.
    pub fn signed(&self) -> impl Iterator<Item = Signed> {
        let short = self.short_witnesses.iter().map(|it| Signed::Short(it.name));
        self.witnesses.iter().map(|it| Signed::Named(it.name())).chain(short)
    }

    /// The ids of the permission operations that it claims to be signed, which are all that it can add.
    pub fn permission_ids(&self) -> impl Iterator<Item = OpId> {
        self.witnesses.iter().filter(|it| it.name().log == Log::Permissions).map(|it| it.id)
    }

    /// The edits at which its lanes begin. The receiver must hold those, unless one is where the pack
    /// itself forks.
    pub fn linked_edits(&self) -> impl Iterator<Item = Signed> {
        self.lanes.iter().filter_map(|lane| match *lane {
            LaneStart::At(name) if name.log == Log::Edits => Some(Signed::Named(name)),
            LaneStart::AtShort(name) => Some(Signed::Short(name)),
            LaneStart::At(_) | LaneStart::Empty(_) => None,
        })
    }

    /// The operations that it claims to be signed, and that `graph` holds.
    pub fn signed_in(&self, graph: &Graph) -> impl Iterator<Item = Op> {
        self.signed().filter_map(|signed| signed.locate(graph))
    }

    /// How many operations an encoded pack says that it holds, and the names of what its full signatures
    /// sign. The rest is not read.
    pub(crate) fn outline(bytes: &[u8]) -> Result<(usize, Vec<Name>), Malformed> {
        let from = &mut Reader::new(bytes);
        let Header { operations, witnesses, .. } = Header::decode(from)?;
        let signed = |_| Witness::decode(from).map(|it| it.name());
        Ok((operations, (0..witnesses).map(signed).collect::<Result<_, _>>()?))
    }

    /// Checks every signature but those of short witnesses, which staging does. This is the costly
    /// part of receiving, and needs no graph, so a host can do it with no lock held.
    pub fn verify(self) -> Result<VerifiedPack, Refusal> {
        let items = self.witnesses.iter();
        let good =
            verify_all(items.map(|it| (it.author, Proof::message(it.id), it.proof.signature)));
        if good { Ok(VerifiedPack(self)) } else { Err(Refusal::BadSignature) }
    }
}

/// A pack whose witnesses have good signatures. Whether they are for its operations, and whether its
/// short witnesses are good, is seen when it is [staged](crate::Dossier::stage).
#[derive(Clone, Debug)]
pub struct VerifiedPack(Pack);

impl std::ops::Deref for VerifiedPack {
    type Target = Pack;

    fn deref(&self) -> &Pack {
        &self.0
    }
}

/// What a host stores: a pack that carries every signature it needs. It stands alone, so if an earlier
/// block is lost it can wait like any other pack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    /// The encoded pack.
    pub pack: Vec<u8>,
}

impl Block {
    /// Its bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.pack
    }

    /// The hash of its bytes.
    pub fn digest(&self) -> Digest {
        Digest(blake3::hash(&self.pack).into())
    }
}

impl Graph {
    /// The operations whose signatures a pack of these pieces must carry.
    pub(crate) fn proofs_needed(&self, pieces: &[Piece]) -> BTreeSet<Op> {
        let last_on_branch: BTreeMap<_, _> =
            pieces.iter().map(|piece| (piece.branch(), piece.last())).collect();
        let mut needed = BTreeSet::from_iter(last_on_branch.values().copied());
        // A fork proves the operation that it leaves from.
        for (_, root) in pieces.iter().filter_map(|piece| self.fork_root(piece)) {
            needed.remove(&root);
        }
        needed.extend(pieces.iter().flat_map(Piece::pins));
        needed
    }

    /// The kept signatures of these operations.
    pub(crate) fn witnesses(&self, ops: BTreeSet<Op>) -> Result<Vec<Witness>, Unprovable> {
        let witness = |op| Ok(self.witness(op, *self.proof(op).ok_or(Unprovable)?));
        ops.into_iter().map(witness).collect()
    }
}
