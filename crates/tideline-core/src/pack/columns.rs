//! A pack in columns, so that like lies beside like for a compressor. `docs/FORMAT.md` gives the bytes.
//!
//! It is only another coding of the [rows](super::write). Decoding needs no graph and gives those
//! rows, which are then read as any others are. It takes time and memory that are linear in the
//! pack's length, and no more links than its stated work pays for.

use super::{Header, LaneStart, Pack, ShortWitness, Witness, tag, work};
use crate::{
    Anchor, Char, Edit, Malformed, Op, Permission, Proof, Refusal, Salt,
    codec::{Put, Reader},
    error::require,
    graph::{Name, ShortName},
    limits,
    operation::LinkReader,
};

/// The columns, in the order in which they are written.
#[derive(Clone, Copy)]
enum Column {
    /// Keys, ids, signatures and salts.
    Noise,
    /// All but the highest bit of each *size*: a number whose count of bits is a byte in another column.
    Bits,
    /// The sizes that are not links.
    Numbers,
    /// The records, without their lanes, links and salts.
    Skeleton,
    /// The lane of each record.
    Authors,
    CharLanes,
    CharCodes,
    OpLanes,
    OpCodes,
    Typed,
}

const COLUMNS: usize = Column::Typed as usize + 1;

/// In place of a lane: it is the next new one, whose start follows.
const NEW_LANE: u8 = 0;
/// In place of a lane: its number is too high for a byte, and the excess follows.
const FAR_LANE: u8 = u8::MAX;
/// The code of a link is its size, or else this and its place among those lately made on its lane.
const REPEATED: u8 = 33;
/// What is added to the code of a character if its offset follows.
const HAS_OFFSET: u8 = 0x80;
/// How many of its latest links each lane remembers.
const REMEMBERED: usize = 16;

/// What the encoder and the decoder both know of a lane.
#[derive(Clone, Copy, Default)]
struct Track {
    /// How many operations it has gained.
    gained: u32,
    /// Where its latest links led, newest first, counted from its start and wrapping.
    linked: [u32; REMEMBERED],
}

impl Track {
    /// Notes a link, and says which of the latest it repeats. One to the head is cheap as it is.
    fn link(&mut self, back: u32) -> Option<usize> {
        (back > 0).then_some(())?;
        let target = self.gained.wrapping_sub(back);
        let repeated = self.linked.iter().position(|&it| it == target);
        self.linked.copy_within(..repeated.unwrap_or(REMEMBERED - 1), 1);
        self.linked[0] = target;
        repeated
    }
}

/// Takes what a skeleton leaves out, in order.
pub(super) struct Encoder<'a> {
    columns: [Vec<u8>; COLUMNS],
    /// The bits that do not yet fill a byte, and how many they are.
    bits: (u64, u32),
    starts: &'a [LaneStart],
    tracks: Vec<Track>,
    claimed_at_s: u32,
}

impl<'a> Encoder<'a> {
    /// `starts` must be in order of first use.
    pub fn new(witnesses: &[Witness], starts: &'a [LaneStart]) -> Self {
        let (columns, tracks) = Default::default();
        let mut encoder = Self { columns, bits: (0, 0), starts, tracks, claimed_at_s: 0 };
        witnesses.iter().for_each(|witness| witness.encode(encoder.column(Column::Noise)));
        encoder
    }

    pub fn author(&mut self, lane: u32) {
        self.lane(Column::Authors, lane);
    }

    pub fn advance(&mut self, lane: u32, count: u32) {
        self.tracks[lane as usize].gained += count;
    }

    pub fn salt(&mut self, salt: &Salt) {
        self.column(Column::Noise).put(salt);
    }

    pub fn op(&mut self, lane: u32, back: u32) {
        self.lane(Column::OpLanes, lane);
        let code = self.code(lane, back);
        self.column(Column::OpCodes).push(code);
    }

    pub fn char(&mut self, lane: u32, back: u32, offset: Option<u32>) {
        self.lane(Column::CharLanes, lane);
        let code = self.code(lane, back) | offset.map_or(0, |_| HAS_OFFSET);
        self.column(Column::CharCodes).push(code);
        offset.into_iter().for_each(|offset| self.number(offset));
    }

    /// Its operation is given as a link, after the last record.
    pub fn short_witness(&mut self, lane: u32, back: u32, witness: &ShortWitness) {
        let Proof { signature, claimed_at_s } = witness.proof;
        self.op(lane, back);
        self.column(Column::Noise).put(&witness.name.id);
        self.column(Column::Noise).put(&signature);
        let before = std::mem::replace(&mut self.claimed_at_s, claimed_at_s);
        let step = claimed_at_s.wrapping_sub(before).cast_signed();
        self.number(((step << 1) ^ (step >> 31)).cast_unsigned());
    }

    pub fn finish(mut self, header: &Header, skeleton: Vec<u8>, typed: String) -> Vec<u8> {
        self.put_bits(0, 7);
        (*self.column(Column::Skeleton), *self.column(Column::Typed)) = (skeleton, typed.into());
        let mut out = header.encode();
        self.columns.iter().for_each(|column| out.put_count(column.len()));
        self.columns.iter().for_each(|column| out.put(column));
        out
    }

    fn column(&mut self, column: Column) -> &mut Vec<u8> {
        &mut self.columns[column as usize]
    }

    fn lane(&mut self, column: Column, lane: u32) {
        if lane as usize == self.tracks.len() {
            self.column(column).push(NEW_LANE);
            self.tracks.push(Track::default());
            let start = self.starts[lane as usize];
            if let LaneStart::AtShort(ShortName { author, seq, id }) = start {
                self.number(seq + 1);
                self.column(Column::Noise).put(&author);
                self.column(Column::Noise).put(&id);
            } else {
                self.number(0);
                start.encode(self.column(Column::Noise));
            }
        } else if let Some(excess) = (lane + 1).checked_sub(FAR_LANE.into()) {
            self.column(column).push(FAR_LANE);
            self.number(excess);
        } else {
            self.column(column).push(lane as u8 + 1);
        }
    }

    fn code(&mut self, lane: u32, back: u32) -> u8 {
        match self.tracks[lane as usize].link(back) {
            Some(place) => REPEATED + place as u8,
            None => self.size(back),
        }
    }

    fn number(&mut self, number: u32) {
        let size = self.size(number);
        self.column(Column::Numbers).push(size);
    }

    /// Writes the lower bits of a number, and returns how many it has in all.
    fn size(&mut self, number: u32) -> u8 {
        let Some(lower) = number.checked_ilog2() else { return 0 };
        self.put_bits(number ^ (1 << lower), lower);
        lower as u8 + 1
    }

    fn put_bits(&mut self, value: u32, count: u32) {
        let (mut bits, mut held) = self.bits;
        (bits, held) = (bits | u64::from(value) << held, held + count);
        while held >= 8 {
            self.column(Column::Bits).push(bits as u8);
            (bits, held) = (bits >> 8, held - 8);
        }
        self.bits = (bits, held);
    }
}

/// Reads the lengths that follow a header, and then the columns, which must end the pack.
fn split<'a>(from: &mut Reader<'a>) -> Result<[&'a [u8]; COLUMNS], Malformed> {
    let (mut lengths, mut columns) = ([0; COLUMNS], [&[][..]; COLUMNS]);
    for length in &mut lengths {
        *length = from.number()? as usize;
    }
    for (column, length) in columns.iter_mut().zip(lengths) {
        *column = from.take(length)?;
    }
    from.clone().finish().map(|()| columns)
}

/// Cuts `pack` before each column that compresses. `from` has read its header.
pub(super) fn sections<'a>(
    pack: &'a [u8],
    from: &mut Reader<'a>,
) -> Result<Vec<&'a [u8]>, Malformed> {
    let columns = &split(from)?[Column::Numbers as usize..];
    let random = &pack[..pack.len() - columns.iter().map(|it| it.len()).sum::<usize>()];
    Ok([&[random], columns].concat())
}

/// Reads what follows the header.
pub(super) fn decode(header: &Header, from: &mut Reader) -> Result<Pack, Malformed> {
    let columns = split(from)?;
    let (skeleton, typed) = (columns[Column::Skeleton as usize], columns[Column::Typed as usize]);
    require(skeleton.len() + typed.len() <= header.work as usize, TOO_MUCH_WORK)?;
    let mut decoder = Decoder {
        columns: columns.map(Reader::new),
        bits: (0, 0),
        starts: Vec::new(),
        tracks: Vec::new(),
        lanes_left: header.work / work::LEAST_LINK,
        uncopied: skeleton,
        rows: Vec::with_capacity(4 * skeleton.len()),
    };
    let witnesses = (0..header.witnesses).map(|_| Witness::decode(decoder.column(Column::Noise)));
    let witnesses = witnesses.collect::<Result<_, _>>()?;
    let from = &mut Reader::new(skeleton);
    while !from.rest().is_empty() {
        decoder.record(from).map_err(|refusal| match refusal {
            Refusal::Malformed(malformed) => malformed,
            _ => Malformed::Invalid("a record cannot be read"),
        })?;
    }
    decoder.copy(from);
    let mut claimed_at_s = 0;
    let short_witnesses =
        (0..header.short_witnesses).map(|_| decoder.short_witness(&mut claimed_at_s));
    let short_witnesses = short_witnesses.collect::<Result<_, _>>()?;

    let Decoder { mut columns, starts, rows, .. } = decoder;
    (columns[Column::Skeleton as usize], columns[Column::Typed as usize]) =
        (from.clone(), from.clone());
    columns.into_iter().try_for_each(Reader::finish)?;
    Ok(Pack {
        operations: header.operations,
        work: header.work,
        witnesses,
        short_witnesses,
        lanes: starts,
        typed: str::from_utf8(typed).map_err(|_| Malformed::NotUtf8)?.into(),
        records: rows,
        size_bytes: 0,
        needs_hubs: false,
    })
}

const TOO_MUCH_WORK: &str = "a pack takes more work than its header says";

struct Decoder<'a> {
    columns: [Reader<'a>; COLUMNS],
    /// The bits that have been read and not used, and how many they are.
    bits: (u64, u32),
    starts: Vec<LaneStart>,
    tracks: Vec<Track>,
    /// How many more times a lane may be named.
    lanes_left: u64,
    /// The end of the skeleton, from the first byte that is not yet in the rows.
    uncopied: &'a [u8],
    rows: Vec<u8>,
}

impl<'a> Decoder<'a> {
    /// Reads past one record of the skeleton, and puts in what that leaves out.
    fn record(&mut self, from: &mut Reader) -> Result<(), Refusal> {
        let tag = from.byte()?;
        if tag == tag::PERMISSION {
            Permission::decode(from)?;
            self.ops(from)?;
            return self.ops(from);
        }
        self.copy(from);
        let lane = self.lane(Column::Authors)?;
        self.rows.put_count(lane);
        if tag & tag::HAS_AFTER != 0 {
            self.ops(from)?;
            self.copy(from);
            let salt: Salt = self.column(Column::Noise).array()?;
            self.rows.put(&salt);
        }
        if tag & tag::HAS_CLAIMS != 0 {
            self.ops(from)?;
        }
        let count = match tag & tag::KIND {
            tag::TYPING => Anchor::decode(self, from).and_then(|_| Ok(from.number()?))?,
            tag::ERASING => {
                self.char(from)?;
                let count = from.number()?;
                let _backward = count > 1 && from.flag()?;
                count
            }
            _ => Edit::decode(self, from).map(|_| 1)?,
        };
        self.tracks[lane].gained = self.tracks[lane].gained.wrapping_add(count);
        Ok(())
    }

    fn ops(&mut self, from: &mut Reader) -> Result<(), Refusal> {
        (0..from.count(limits::LINKS, "a set of links")?).try_for_each(|_| self.op(from).map(drop))
    }

    fn short_witness(&mut self, claimed_at_s: &mut u32) -> Result<ShortWitness, Malformed> {
        let (lane, back, _) = self.link(Column::OpLanes, Column::OpCodes)?;
        let (author, start) = match self.starts[lane] {
            LaneStart::Empty(author) => (Name::hint(author), u32::MAX),
            LaneStart::At(Name { author, seq, .. })
            | LaneStart::AtShort(ShortName { author, seq, .. }) => (author, seq),
        };
        let seq = start.wrapping_add(self.tracks[lane].gained).wrapping_sub(back);
        let noise = self.column(Column::Noise);
        let (id, signature, step) = (noise.array()?, noise.array()?, self.number()?);
        *claimed_at_s = claimed_at_s.wrapping_add((step >> 1) ^ (step & 1).wrapping_neg());
        let proof = Proof { signature, claimed_at_s: *claimed_at_s };
        Ok(ShortWitness { name: ShortName { author, seq, id }, proof })
    }

    /// Adds to the rows as much of the skeleton as `from` has read.
    fn copy(&mut self, from: &Reader) {
        let (read, rest) = self.uncopied.split_at(self.uncopied.len() - from.rest().len());
        if !read.is_empty() {
            self.rows.put(read);
            self.uncopied = rest;
        }
    }

    fn column(&mut self, column: Column) -> &mut Reader<'a> {
        &mut self.columns[column as usize]
    }

    fn lane(&mut self, column: Column) -> Result<usize, Malformed> {
        self.lanes_left =
            self.lanes_left.checked_sub(1).ok_or(Malformed::Invalid(TOO_MUCH_WORK))?;
        let lane = match self.column(column).byte()? {
            NEW_LANE => return self.new_lane(),
            FAR_LANE => (self.number()? as usize).saturating_add(usize::from(FAR_LANE) - 1),
            near => usize::from(near) - 1,
        };
        require(lane < self.starts.len(), "a record names a lane that the pack lacks")
            .map(|()| lane)
    }

    fn new_lane(&mut self) -> Result<usize, Malformed> {
        let seq = self.number()?.checked_sub(1);
        let noise = self.column(Column::Noise);
        let start = match seq {
            Some(seq) => {
                LaneStart::AtShort(ShortName { author: noise.array()?, seq, id: noise.array()? })
            }
            None => LaneStart::decode(noise)?,
        };
        self.starts.push(start);
        self.tracks.push(Track::default());
        Ok(self.starts.len() - 1)
    }

    /// A lane, how far back along it, and whether an offset follows.
    fn link(&mut self, lanes: Column, codes: Column) -> Result<(usize, u32, bool), Malformed> {
        let (lane, code) = (self.lane(lanes)?, self.column(codes).byte()?);
        let Track { gained, linked } = &self.tracks[lane];
        let back = match (code & !HAS_OFFSET).checked_sub(REPEATED).map(usize::from) {
            Some(place) => {
                gained.wrapping_sub(*linked.get(place).ok_or(Malformed::Unknown("link"))?)
            }
            None => self.size(code & !HAS_OFFSET)?,
        };
        self.tracks[lane].link(back);
        Ok((lane, back, code & HAS_OFFSET != 0))
    }

    /// Adds a link to the rows, and says whether an offset follows.
    fn put_link(&mut self, from: &Reader, lanes: Column, codes: Column) -> Result<bool, Malformed> {
        self.copy(from);
        let (lane, back, has_offset) = self.link(lanes, codes)?;
        self.rows.put_count(lane);
        self.rows.put_number(back);
        Ok(has_offset)
    }

    fn number(&mut self) -> Result<u32, Malformed> {
        let size = self.column(Column::Numbers).byte()?;
        self.size(size)
    }

    /// The number that has so many bits.
    fn size(&mut self, size: u8) -> Result<u32, Malformed> {
        let Some(lower) = u32::from(size).checked_sub(1) else { return Ok(0) };
        let highest = 1u32.checked_shl(lower).ok_or(Malformed::TooLarge("a number"))?;
        let (mut bits, mut held) = self.bits;
        while held < lower {
            bits |= u64::from(self.column(Column::Bits).byte()?) << held;
            held += 8;
        }
        self.bits = (bits >> lower, held - lower);
        Ok(highest | (bits as u32 & (highest - 1)))
    }
}

/// The handles that it gives mean nothing.
impl LinkReader for Decoder<'_> {
    fn op(&mut self, from: &mut Reader) -> Result<Op, Refusal> {
        let has_offset = self.put_link(from, Column::OpLanes, Column::OpCodes)?;
        require(!has_offset, "only a character has an offset")?;
        Ok(Op(0))
    }

    fn char(&mut self, from: &mut Reader) -> Result<Char, Refusal> {
        if self.put_link(from, Column::CharLanes, Column::CharCodes)? {
            let offset = self.number()?;
            self.rows.put_number(offset);
        }
        Ok(0)
    }
}
