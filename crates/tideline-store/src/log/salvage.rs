//! Finds the good blocks in a damaged file by their own marks, without asking SQLite.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Block, Position,
    acknowledged::Acknowledged,
    image::Image,
    piece::{self, Header, Piece, Span, likely_starts},
    repair, tail, wal,
};
use crate::{
    HomePath,
    cipher::Cipher,
    error::{At, Error},
};

/// The blocks that survive in a log's file and its WAL, in order.
pub(super) struct Salvage {
    blocks: Vec<Survivor>,
    /// The position that the next block would have had.
    pub end: Position,
    /// Every position from this one to the end is accounted for.
    pub intact_from: Position,
    /// Whether some sectors could not be read.
    pub has_holes: bool,
    /// Whether intact blocks of a torn write were left out, since a write is taken whole or not at all.
    pub has_left_blocks_out: bool,
}

struct Survivor {
    header: Header,
    position: Position,
    content: Vec<u8>,
}

/// For each piece of a block, its versions, the likeliest first.
type PiecesByIndex<'a> = BTreeMap<u32, Vec<Piece<'a>>>;

impl Salvage {
    /// Searches the files, which SQLite must not have open. The log is known to begin with exactly
    /// the blocks in `checked`, so those keep their positions. Fails if the files are another's.
    pub fn search(
        path: &HomePath,
        cipher: &Cipher,
        checked: &[Header],
        acknowledged: &Acknowledged,
    ) -> Result<Self, Error> {
        let wal_path = wal::path_of(path);
        let (file, wal) = (Image::read(path).at(path)?, Image::read(&wal_path).at(&wal_path)?);
        let mut blocks = find_blocks(cipher, &[&file.bytes, &wal.bytes])
            .ok_or_else(|| Error::ForeignLog(path.shown()))?;
        let known_through = checked.last().map(|header| header.span.position);
        blocks.retain(|Survivor { header, .. }| {
            Some(header.span.position) > known_through || checked.binary_search(header).is_ok()
        });
        // A crash during a rebuild leaves blocks both in the new file and, under other salts, in
        // the old one's WAL.
        blocks.dedup_by(|one, other| {
            one.header.span == other.header.span && one.content == other.content
        });
        drop_superseded(&mut blocks, known_through);

        // Only finished writes are moved from the WAL into the file.
        let finished = tail::search(cipher, &file.bytes).chain(known_through.map(|it| it + 1));
        let finished = finished.chain(acknowledged.end()).max();
        let ends_in_wal = Vec::from_iter(tail::search(cipher, &wal.bytes));
        let last_write = last_write(&blocks, finished.unwrap_or(0), &ends_in_wal);
        let is_torn = acknowledged.may_precede(last_write.start) && !is_whole(&last_write, &blocks);
        let found = blocks.len();
        let end = if is_torn {
            blocks.retain(|block| block.header.span.first < last_write.start);
            last_write.start
        } else {
            let has_begun = acknowledged.is_log_expected() || path.try_exists().at(path)?;
            // If a log says nothing of its end, it has held one block at least.
            ends_in_wal.into_iter().chain(finished).max().unwrap_or(has_begun.into())
        };
        Ok(Self {
            has_holes: file.has_holes || wal.has_holes,
            has_left_blocks_out: blocks.len() < found,
            ..Self::of(blocks, end)
        })
    }

    /// The blocks in one file that was kept of earlier damage, if all of it can be read now.
    pub fn of_kept_file(path: &HomePath, cipher: &Cipher) -> Option<Self> {
        let mut blocks = find_blocks(cipher, &[&path.read().ok()?]).unwrap_or_default();
        drop_superseded(&mut blocks, None);
        Some(Self::of(blocks, 0))
    }

    fn of(mut blocks: Vec<Survivor>, marked_end: Position) -> Self {
        let (mut next, mut intact_from) = (0, 0);
        for block in &mut blocks {
            if block.header.span.first > next {
                intact_from = block.header.span.first;
            }
            // An append that failed, and could not be wiped, leaves a block at the position that the
            // next one takes. Nothing says which of them was acknowledged, so both are kept.
            block.position = block.position.max(next);
            next = block.position + 1;
        }
        let found_end = blocks.last().map_or(0, |block| block.header.span.position + 1);
        if marked_end > found_end {
            intact_from = marked_end;
        }
        Self {
            blocks,
            end: marked_end.max(next),
            intact_from,
            has_holes: false,
            has_left_blocks_out: false,
        }
    }

    pub fn blocks(&self) -> impl Iterator<Item = (Position, Block<'_>)> {
        self.blocks.iter().filter_map(|it| Some((it.position, it.header.block(&it.content)?)))
    }
}

/// Every block in these images that decrypts, in order. It gives nothing if none does though some
/// are undamaged, or if an undamaged one needs a disk key that is not here. For then the fault is in
/// the key or the program, and not in the files.
fn find_blocks(cipher: &Cipher, images: &[&[u8]]) -> Option<Vec<Survivor>> {
    let rows = images.iter().flat_map(|image| likely_starts(image).map(|at| &image[at..]));
    let (sound, damaged): (Vec<_>, Vec<_>) =
        rows.partition(|row| Piece::parse(row).is_some_and(|piece| piece.passes_crc()));
    let guesses = Vec::from_iter(damaged.iter().flat_map(|row| repair::guesses(row)));
    let found = sort_pieces(sound.iter().copied().chain(guesses.iter().map(|it| &**it)));
    let blocks =
        Vec::from_iter(found.iter().filter_map(|(&header, it)| assemble(cipher, header, it)));
    let mut undamaged = sort_pieces(sound.iter().copied());
    undamaged.retain(|header, pieces| pieces.len() == header.piece_count() as usize);
    let lacks_a_disk_key = undamaged.keys().any(|header| {
        blocks.binary_search_by_key(header, |it| it.header).is_err()
            && header.is_under_a_disk_key(cipher)
    });
    let has_undamaged_block =
        || !undamaged.is_empty() || damaged.iter().any(|row| piece::is_sound_in_any_layout(row));
    (!lacks_a_disk_key && (!blocks.is_empty() || !has_undamaged_block())).then_some(blocks)
}

/// The positions of the last write, given the `ends` of some writes, and that all have `finished` up
/// to some position. A write begins only once the one before it has finished.
fn last_write(blocks: &[Survivor], finished: Position, ends: &[Position]) -> Range<Position> {
    let found_end = blocks.last().map_or(0, |block| block.header.span.position + 1);
    let end = ends.iter().copied().fold(found_end.max(finished), Position::max);
    ends.iter().copied().filter(|&it| it < end).fold(finished, Position::max)..end
}

/// Whether `blocks` account for every position of a write.
fn is_whole(write: &Range<Position>, blocks: &[Survivor]) -> bool {
    let mut next = write.start;
    for Span { first, position, .. } in blocks.iter().map(|block| block.header.span) {
        if first <= next {
            next = next.max(position + 1);
        }
    }
    next == write.end
}

/// Sorts rows into the blocks that they say they are part of.
fn sort_pieces<'a>(rows: impl Iterator<Item = &'a [u8]>) -> BTreeMap<Header, PiecesByIndex<'a>> {
    let mut found = BTreeMap::<Header, PiecesByIndex>::new();
    for piece in rows.filter_map(Piece::parse) {
        let versions = found.entry(piece.header).or_default().entry(piece.index).or_default();
        if !versions.contains(&piece) {
            versions.push(piece);
        }
    }
    found
}

/// A piece has several versions only if its repair was ambiguous, which is too rare to happen twice
/// in one block.
fn assemble(cipher: &Cipher, header: Header, pieces: &PiecesByIndex) -> Option<Survivor> {
    let attempts = pieces.values().map(Vec::len).max()?;
    (0..attempts).find_map(|attempt| {
        let mut content = Vec::new();
        for versions in pieces.values() {
            versions.get(attempt).or(versions.first())?.append_body_to(&mut content);
        }
        let position = header.span.position;
        header.decrypt(cipher, &mut content).then_some(Survivor { header, position, content })
    })
}

/// Replaced blocks linger in unused corners of the file. They are wanted only if what replaced
/// them is lost.
fn drop_superseded(blocks: &mut Vec<Survivor>, known_through: Option<Position>) {
    let spans = blocks.iter().map(|block| block.header.span);
    let replacements: Vec<Span> = spans.filter(|span| span.generation > 0).collect();
    blocks.retain(|Survivor { header: Header { span, .. }, .. }| {
        Some(span.position) <= known_through || !replacements.iter().any(|it| it.supersedes(span))
    });
}
