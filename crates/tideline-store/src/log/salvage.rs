//! Finds the good blocks in a damaged file by their own marks, without asking SQLite.

use std::{collections::BTreeMap, fs, path::Path};

use super::{
    Block, Position,
    database::Database,
    piece::{Header, MAGIC, Piece, Span},
    wal,
};
use crate::{
    DossierId,
    error::{At, Error},
    files::{self, Draft, Durability},
};

/// The blocks that survive in a log's file and its WAL, in order.
pub(super) struct Salvage {
    blocks: Vec<Survivor>,
}

struct Survivor {
    header: Header,
    position: Position,
    content: Vec<u8>,
}

impl Salvage {
    /// Searches the files, which SQLite must not have open. The log is known to begin with exactly
    /// the blocks in `checked`, so those keep their positions.
    pub fn search(path: &Path, dossier: &DossierId, checked: &[Header]) -> Result<Self, Error> {
        let read = |path: &Path| files::if_present(fs::read(path)).at(path);
        let images = [read(path)?, read(&wal::path_of(path))?];
        let known_through = checked.last().map(|header| header.span.position);
        let mut blocks: Vec<_> = find_pieces(images.iter().flatten())
            .into_iter()
            .filter(|(header, _)| {
                Some(header.span.position) > known_through || checked.binary_search(header).is_ok()
            })
            .filter_map(|(header, pieces)| assemble(dossier, header, &pieces))
            .collect();
        drop_superseded(&mut blocks, known_through);
        // An append that failed leaves a block at the position that the next one takes. Nothing
        // says which of them was acknowledged, so both are kept.
        let mut next = 0;
        for block in &mut blocks {
            block.position = block.position.max(next);
            next = block.position + 1;
        }
        Ok(Self { blocks })
    }

    pub fn blocks(&self) -> impl Iterator<Item = (Position, Block<'_>)> {
        self.blocks.iter().filter_map(|it| Some((it.position, it.header.block(&it.content)?)))
    }

    /// Writes these blocks to a fresh file beside `path`.
    pub fn draft(&self, path: &Path, dossier: DossierId) -> Result<Draft, Error> {
        let draft = Draft::beside(path)?;
        let database = Database::create(draft.path(), dossier)?;
        let transaction = database.begin()?;
        let mut first = 0;
        for (position, block) in self.blocks() {
            database.insert(Span { position, generation: 0, first }, block)?;
            first = position + 1;
        }
        database.commit_with_tail(transaction, first)?;
        database.finish_draft()?;
        Ok(draft)
    }

    /// Puts `draft` in the place of whatever is at `path`.
    pub fn install(&self, draft: Draft, path: &Path) -> Result<(), Error> {
        if self.blocks.is_empty() {
            // A file of which nothing is readable may be a misnamed one, and somebody's only copy.
            files::if_present(fs::rename(path, path.with_extension("unreadable"))).at(path)?;
        }
        // In this order, a crash leaves the new file with a WAL that does not fit it, which is
        // damage like any other. In the other order it would lose the WAL's blocks.
        draft.publish(path, Durability::Durable).at(path)?;
        wal::remove(path)
    }
}

type PiecesByIndex<'a> = BTreeMap<u32, Piece<'a>>;

/// The best copy of everything that looks like a piece.
fn find_pieces<'a>(
    images: impl Iterator<Item = &'a Vec<u8>>,
) -> BTreeMap<Header, PiecesByIndex<'a>> {
    let mut found = BTreeMap::<Header, PiecesByIndex>::new();
    for image in images {
        let starts = memchr::memmem::find_iter(image, &MAGIC);
        for piece in starts.filter_map(|start| Piece::parse(&image[start..])) {
            let best = found.entry(piece.header).or_default().entry(piece.index).or_insert(piece);
            if !best.passes_crc() && piece.passes_crc() {
                *best = piece;
            }
        }
    }
    found
}

fn assemble(dossier: &DossierId, header: Header, pieces: &PiecesByIndex) -> Option<Survivor> {
    let mut content = Vec::new();
    for piece in pieces.values() {
        piece.append_body_to(&mut content);
    }
    let position = header.span.position;
    header.matches(dossier, &content).then_some(Survivor { header, position, content })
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
