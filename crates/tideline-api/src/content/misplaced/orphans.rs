//! What can be done about [words that have outlived their paragraph](tideline_core::Orphans).

use std::ops::Range;

use super::{Fault, Insert, Layout, Offer, Splice};

/// Each paragraph that holds such words, by its index.
pub(super) fn find(layout: &Layout) -> Vec<(usize, Fault)> {
    let found = layout.paragraphs.iter().enumerate().filter_map(|(index, paragraph)| {
        let Range { start, end } = paragraph.orphans.as_ref()?.positions;
        Some((index, Fault::Orphaned { words: start as usize..end as usize }))
    });
    found.collect()
}

/// The words can have a paragraph of their own again, or go. To keep them, they are typed again where they are.
pub(super) fn offer(layout: &Layout, paragraph: usize, words: Range<usize>) -> Offer {
    let paragraph = &layout.paragraphs[paragraph];
    let deleting = || Splice::deleting(words.clone());
    let spaces = layout.text[words.clone()].iter().take_while(|&&it| it == ' ').count();
    let rehousing = paragraph.orphans.as_ref().and_then(|it| it.style).map(|style| {
        let inserted = Insert::Paragraph(style.into(), words.start + spaces..words.end);
        match words.end == paragraph.positions.end {
            true => vec![Splice { deleted: words.clone(), inserted }],
            false => vec![deleting(), Splice::inserting(paragraph.positions.end, inserted)],
        }
    });
    Offer {
        positions: paragraph.positions.clone(),
        wordings: rehousing.into_iter().chain([vec![deleting()]]).collect(),
        keeping: vec![Splice { deleted: words.clone(), inserted: Insert::Copy(words) }],
    }
}
