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
    if let Some(Range { start, end }) = orphans.newlines_in_doubt {
        let (newlines, style) = (start as usize..end as usize, orphans.style.unwrap_or_default());
        return offer_for_spacing(layout, newlines, style, keeping(line.start..line.start + 1));
    }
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
    let deleting = (!orphans.are_owed).then(|| vec![Splice::deleting(words.clone())]);
    Offer {
        positions: line,
        wordings: rehousing.into_iter().chain(deleting).collect(),
        keeping: vec![keeping(words.start + 1..words.end + 1)],
    }
}

/// Among some newlines there can be a blank line more, or one fewer if there is any. They are shown with the
/// lines on either side.
fn offer_for_spacing(
    layout: &Layout,
    newlines: Range<usize>,
    style: &str,
    keeping: Splice,
) -> Offer {
    let Range { start, end } = newlines;
    let above = layout.text[..start].iter().rev().take_while(|&&it| it != '\n').count();
    let below = layout.text[end..].iter().take_while(|&&it| it != '\n').count();
    let has_blank = newlines.len() > usize::from(above > 0 && below > 0);
    let more = match above == 0 && below > 0 && !has_blank {
        // At the very top the new newline is the head of the words, which keep their style.
        true => layout
            .spans
            .iter()
            .find(|it| it.0 == Attribute::PARAGRAPH && it.1.start == 0)
            .map_or("", |it| it.2),
        false => style,
    };
    let more = Splice::inserting(start, Insert::Head(more.into()));
    let fewer = has_blank.then(|| Splice::deleting(start..start + 1));
    Offer {
        positions: start - above..end + below,
        wordings: fewer.into_iter().chain([more]).map(|it| vec![it]).collect(),
        keeping: vec![keeping],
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
