//! What can be done about [words that have outlived their paragraph](tideline_core::Orphans).

use std::ops::Range;

use tideline_core::{Attribute, Orphans};

use super::{Fault, Insert, Layout, Offer, Splice};

/// Each paragraph that holds such words, by its index.
pub(super) fn find(layout: &Layout) -> Vec<(usize, Fault)> {
    let found = layout.paragraphs.iter().enumerate().filter_map(|(index, paragraph)| {
        let Range { start, end } = paragraph.orphans.as_ref()?.positions;
        Some((index, Fault::Orphaned { words: start as usize..end as usize }))
    });
    found.collect()
}

/// The words can have a paragraph of their own again, go, or stay. Where it can be helped they are not typed
/// again, so they keep their author, and two people can make the same choice at once.
pub(super) fn offer(layout: &Layout, paragraph: usize, words: Range<usize>) -> Offer {
    let paragraph = &layout.paragraphs[paragraph];
    let (line, orphans) =
        (paragraph.positions.clone(), paragraph.orphans.clone().unwrap_or_default());
    let keeping = |slots: Range<usize>| {
        Splice::inserting(
            slots.start,
            Insert::Value(Attribute::GONE, Orphans::KEPT.into(), slots.len() as u32),
        )
    };
    if orphans.is_line {
        let mut offer = offer_for_line(layout, line.clone(), keeping(line.start..line.start + 1));
        // The blank line's newline is the one that is missing further down.
        if let Some((at, style)) = orphans.run_in.map(|(at, style)| (at as usize, style)) {
            let rest = layout.text[at..].iter().take_while(|&&it| it != '\n').count();
            offer.positions.end = at + rest;
            offer.wordings[0].push(Splice::inserting(at, Insert::Head(style.into())));
        }
        return offer;
    }
    let first =
        words.start + layout.text[words.clone()].iter().take_while(|&&it| it == ' ').count();
    let (is_first, is_last) = (words.start == line.start, words.end == line.end);
    let rehousing = orphans.style.map(|style| {
        let opening = match is_first {
            true => Insert::Value(Attribute::PARAGRAPH, style.into(), 1),
            false => Insert::Head(style.into()),
        };
        let mut splices = vec![
            Splice { deleted: words.start..first, inserted: opening },
            keeping(first + 1..words.end + 1),
        ];
        match orphans.style_of_rest {
            _ if is_last => {}
            Some(style) => splices.push(Splice::inserting(words.end, Insert::Head(style.into()))),
            // The words on either side belong together.
            None => {
                let copy = Insert::Paragraph(style.into(), first..words.end);
                splices = vec![Splice::deleting(words.clone()), Splice::inserting(line.end, copy)];
            }
        }
        splices
    });
    Offer {
        positions: line,
        wordings: rehousing.into_iter().chain([vec![Splice::deleting(words.clone())]]).collect(),
        keeping: vec![keeping(words.start + 1..words.end + 1)],
    }
}

/// A line that is left over can go. A blank one is shown with the line after it.
fn offer_for_line(layout: &Layout, line: Range<usize>, keeping: Splice) -> Offer {
    let Some(later) = layout.text.get(line.end + 1..) else {
        let positions = line.start.saturating_sub(1)..line.end;
        return Offer {
            wordings: vec![vec![Splice::deleting(positions.clone())]],
            positions,
            keeping: vec![keeping],
        };
    };
    let next = later.iter().take_while(|&&it| it != '\n' && line.is_empty()).count();
    Offer {
        positions: line.start..line.end + 1 + next,
        wordings: vec![vec![Splice::deleting(line.start..line.end + 1)]],
        keeping: vec![keeping],
    }
}
