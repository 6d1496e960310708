//! Finds the good blocks in a damaged file by their own marks, without asking SQLite.

use std::{collections::BTreeMap, fs, path::Path};

use super::{
    Block, Position,
    piece::{Header, Piece, Span, likely_starts},
    repair, tail, wal,
};
use crate::{
    cipher::Cipher,
    error::{At, Error},
    files,
};

/// The blocks that survive in a log's file and its WAL, in order.
pub(super) struct Salvage {
    blocks: Vec<Survivor>,
    /// The position that the next block would have had.
    pub end: Position,
    /// Every position from this one to the end is accounted for.
    pub intact_from: Position,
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
    /// the blocks in `checked`, so those keep their positions.
    pub fn search(path: &Path, cipher: &Cipher, checked: &[Header]) -> Result<Self, Error> {
        let read = |path: &Path| files::if_present(fs::read(path)).at(path);
        let images = [read(path)?, read(&wal::path_of(path))?].map(Option::unwrap_or_default);
        let rows = images.iter().flat_map(|image| likely_starts(image).map(|at| &image[at..]));
        let (sound, damaged): (Vec<_>, Vec<_>) =
            rows.partition(|row| Piece::parse(row).is_some_and(|piece| piece.passes_crc()));
        let guesses = Vec::from_iter(damaged.into_iter().flat_map(repair::guesses));

        let known_through = checked.last().map(|header| header.span.position);
        let mut blocks: Vec<_> =
            sort_pieces(sound.into_iter().chain(guesses.iter().map(|it| &**it)))
                .into_iter()
                .filter(|(header, _)| {
                    Some(header.span.position) > known_through
                        || checked.binary_search(header).is_ok()
                })
                .filter_map(|(header, pieces)| assemble(cipher, header, &pieces))
                .collect();
        // A crash during a rebuild leaves blocks both in the new file and, under other salts, in
        // the old one's WAL.
        blocks.dedup_by(|one, other| {
            one.header.span == other.header.span && one.content == other.content
        });
        drop_superseded(&mut blocks, known_through);
        let marked_end = images.iter().filter_map(|image| tail::search(cipher, image)).max();
        let has_file = path.try_exists().at(path)?;
        // If a file says nothing of its end, it has held one block at least.
        Ok(Self::of(blocks, marked_end.unwrap_or(has_file.into())))
    }

    fn of(mut blocks: Vec<Survivor>, marked_end: Position) -> Self {
        let (mut next, mut intact_from) = (0, 0);
        for block in &mut blocks {
            if block.header.span.first > next {
                intact_from = block.header.span.first;
            }
            // An append that failed leaves a block at the position that the next one takes.
            // Nothing says which of them was acknowledged, so both are kept.
            block.position = block.position.max(next);
            next = block.position + 1;
        }
        let found_end = blocks.last().map_or(0, |block| block.header.span.position + 1);
        if marked_end > found_end {
            intact_from = marked_end;
        }
        Self { blocks, end: marked_end.max(next), intact_from }
    }

    pub fn blocks(&self) -> impl Iterator<Item = (Position, Block<'_>)> {
        self.blocks.iter().filter_map(|it| Some((it.position, it.header.block(&it.content)?)))
    }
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
