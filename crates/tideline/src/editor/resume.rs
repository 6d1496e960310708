//! Which of an editor's unconfirmed edits were saved. The graph is the only record that is sure to
//! be as durable as the edits themselves, so the answer is read from there. Like edits
//! from two windows are told apart by [the history of queues](super::queue_history).

use tideline_core::{
    Change, Char, Dossier, Edit, Key, Log, Op, Spans, Styling,
    graph::{Cut, Effect},
};

use super::protocol::{Step, steps_between};

/// Whether this person has changed the document, in any window, from `since` on.
pub(super) fn has_typed(dossier: &Dossier, own: (Key, Char), since: Op) -> bool {
    own_typing(dossier, own, since).next().is_some()
}

/// The operations by which they have.
pub(super) fn own_typing(
    dossier: &Dossier,
    (me, root): (Key, Char),
    since: Op,
) -> impl Iterator<Item = Op> {
    own_ops(dossier, me, since).filter(move |&op| Stroke::of(dossier, root, op).is_some())
}

/// Whether only the user can tell how many of an editor's edits were saved. `typing` says, of each
/// of their changes since its version, whether it was recognized, and whether that editor is recorded
/// as having signed it.
pub(super) fn is_in_doubt(mut typing: impl Iterator<Item = (bool, bool)>) -> bool {
    // Another window's like keys would be recognized too.
    typing.any(|(is_recognized, is_recorded)| is_recognized && !is_recorded)
}

/// How many of `unconfirmed` were saved after `since`, and the version that is those on top of it.
///
/// That version leaves out the colleagues' edits that they crossed with, though those are in their
/// past. It is fit only for reading the text, in which no edit's verdict depends on another edit.
pub(super) fn recognize(
    dossier: &Dossier,
    (me, root): (Key, Char),
    since: Op,
    unconfirmed: &[Vec<Step>],
    may_be_ours: impl Fn(Op) -> bool,
) -> (usize, Cut) {
    let graph = dossier.graph();
    let mut saved = 0;
    let mut version = graph.before(since);
    let strokes = own_ops(dossier, me, since).filter_map(|op| Stroke::of(dossier, root, op));
    let signed = Vec::from_iter(strokes.take_while(|stroke| may_be_ours(stroke.op)));
    let mut signed = &signed[..];
    // An edit that only formats is known to be saved if a later one is. Otherwise it is sent again.
    for (index, steps) in unconfirmed.iter().enumerate().filter(|(_, steps)| !steps.is_empty()) {
        let typed = String::from_iter(steps.iter().map(|step| step.insert.as_str()));
        let as_typed = (typed, steps.iter().map(|step| step.delete as usize).sum());
        // Whole lines are signed with other newlines than were typed, as they were not before format 6.
        let as_lines = as_typed.0.contains('\n').then(|| {
            let changes = Vec::from_iter(steps.iter().map(Change::from));
            let view = dossier.at(version.clone());
            let plan = view.plan_rewrite(root, &changes, &Spans::default(), Styling::Exact).ok()?;
            Some((String::from_iter(plan.inserted()), plan.deleted()))
        });
        let planned = as_lines.flatten().unwrap_or_else(|| as_typed.clone());
        let found = [&planned, &as_typed].into_iter().find_map(|form| {
            let (mut rest, mut next) = (signed, version.clone());
            next.insert(graph, take_edit(&mut rest, &form.0, form.1)?);
            let views = || (dossier.at(version.clone()), dossier.at(next.clone()));
            // The same key, pressed somewhere else in another window, is not this edit.
            let is_in_place = || {
                let (old, new) = views();
                let made = steps_between(&old, &new, root);
                made.first().map(|step| step.at) == steps.first().map(|step| step.at)
            };
            let reads_right = || {
                let (old, new) = views();
                applied(&old.text(root), steps) == new.text(root)
            };
            let is_ours = *form == planned && (saved > 0 || is_in_place()) || reads_right();
            is_ours.then_some((rest, next))
        });
        let Some((rest, next)) = found else {
            // A newline that takes the place of another is kept, so such an edit at most formats.
            if planned == (String::new(), 0) {
                continue;
            }
            break;
        };
        signed = rest;
        saved = index + 1;
        version = next;
    }
    (saved, version)
}

pub(super) fn own_ops(dossier: &Dossier, me: Key, since: Op) -> impl Iterator<Item = Op> {
    let graph = dossier.graph();
    let pieces = graph.branches_of(me, Log::Edits).iter().flat_map(|&id| {
        let branch = graph.branch(id);
        graph.pieces_on(id, branch.end_before(since)..branch.seqs.end)
    });
    let mut runs = Vec::from_iter(pieces.map(|piece| piece.first().0..piece.last().0 + 1));
    runs.sort_unstable_by_key(|run| run.start);
    runs.into_iter().flatten().map(Op)
}

/// What one operation did to the document.
struct Stroke {
    op: Op,
    deleted: usize,
    inserted: Vec<char>,
}

impl Stroke {
    fn of(dossier: &Dossier, root: Char, op: Op) -> Option<Self> {
        let graph = dossier.graph();
        let (first, deleted, inserted) = match graph.piece(op).effect() {
            Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } => {
                (chars.start, 0, graph.chars(chars).collect())
            }
            Effect::Erased { chars, .. } => (chars.start, chars.len(), Vec::new()),
            Effect::Edit(Edit::Delete { ranges }) => {
                (ranges.first()?.start, ranges.iter().map(|chars| chars.len()).sum(), Vec::new())
            }
            _ => return None,
        };
        (dossier.root_of(first) == root).then_some(Self { op, deleted, inserted })
    }
}

/// Consumes the strokes that insert some text and delete so much, and returns the last, unless they do otherwise.
fn take_edit(strokes: &mut &[Stroke], text: &str, mut to_delete: usize) -> Option<Op> {
    let text = Vec::from_iter(text.chars());
    let mut to_insert = &text[..];
    for (index, stroke) in strokes.iter().enumerate() {
        to_insert = to_insert.strip_prefix(&stroke.inserted[..])?;
        to_delete = to_delete.checked_sub(stroke.deleted)?;
        if to_insert.is_empty() && to_delete == 0 {
            *strokes = &strokes[index + 1..];
            return Some(stroke.op);
        }
    }
    None
}

/// A text after the steps of one edit.
pub(super) fn applied(text: &str, steps: &[Step]) -> String {
    let (mut letters, mut result, mut done) = (text.chars(), String::new(), 0);
    for step in steps {
        result.extend(letters.by_ref().take(step.at.saturating_sub(done) as usize));
        result += &step.insert;
        letters.by_ref().take(step.delete as usize).for_each(drop);
        done = step.at.saturating_add(step.delete);
    }
    result + letters.as_str()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tideline_core::{Anchor, Founding, Revision, Signer};

    use super::*;

    fn edit(at: u32, delete: u32, insert: &str) -> Vec<Step> {
        vec![Step { at, delete, insert: insert.into() }]
    }

    /// Signs `signed` on top of "tide", then asks about `unconfirmed`.
    fn resume(signed: &[Vec<Step>], unconfirmed: &[Vec<Step>]) -> (usize, String) {
        let ann = Signer::from_seed([1; 32]);
        let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0).unwrap();
        let mut author = dossier.author(&ann, 0);
        let root = author.new_document("notes").unwrap();
        author.insert(Anchor::after(root), "tide").unwrap();
        let since = author.seal().unwrap().commit().added.end;
        for steps in signed {
            let changes = Vec::from_iter(steps.iter().map(Change::from));
            let plan = dossier.plan_rewrite(root, &changes, &Spans::default(), Styling::BySlot);
            let mut author = dossier.author(&ann, 0);
            author.revise(&[Revision::Rewrite(plan.unwrap())]).unwrap();
            author.seal().unwrap().commit();
        }
        let (saved, version) = recognize(&dossier, (ann.key(), root), since, unconfirmed, |_| true);
        (saved, dossier.at(version).text(root))
    }

    #[test]
    fn only_the_edits_that_were_signed_are_recognized() {
        let typed = [edit(4, 0, "s"), edit(0, 2, "🌊"), edit(4, 0, "s")];
        for (signed, text) in ["tide", "tides", "🌊des", "🌊dess"].into_iter().enumerate() {
            assert_eq!(resume(&typed[..signed], &typed), (signed, text.into()));
        }
    }

    #[test]
    fn so_are_lines_that_were_signed_with_other_newlines() {
        let typed = [edit(0, 0, "\n"), edit(1, 0, "a\nb"), edit(1, 3, "c\n"), edit(1, 2, "")];
        let texts = ["tide", "\ntide", "\na\nbtide", "\nc\ntide", "\ntide"];
        for (signed, text) in texts.into_iter().enumerate() {
            assert_eq!(resume(&typed[..signed], &typed), (signed, text.into()));
        }
    }

    #[test]
    fn a_newline_typed_over_another_does_not_hide_the_saved_typing_after_it() {
        let typed = [edit(2, 0, "\n"), edit(2, 1, "\n"), edit(3, 0, "5")];
        assert_eq!(resume(&typed, &typed), (3, "ti\n5de".into()));
    }

    #[test]
    fn whatever_is_done_to_lines_is_saved_once_wherever_the_peer_stopped() {
        const PIECES: [&str; 8] = ["", "", "a", "\n", "\n", "b\n", "\nc", "d\n\ne"];
        for seed in 0..400 {
            let mut dice = ChaCha8Rng::seed_from_u64(seed);
            let (mut typed, mut text) = (Vec::new(), String::from("tide"));
            for _ in 0..8 {
                let at = dice.random_range(0..=text.len());
                let delete = dice.random_range(0..=(text.len() - at).min(3));
                let insert = PIECES[dice.random_range(0..PIECES.len())];
                if delete > 0 || !insert.is_empty() {
                    typed.push(edit(at as u32, delete as u32, insert));
                    text.replace_range(at..at + delete, insert);
                }
            }
            let after = |text, edits: &[Vec<Step>]| {
                edits.iter().fold(text, |text: String, steps| applied(&text, steps))
            };
            for signed in 0..=typed.len() {
                let (saved, then) = resume(&typed[..signed], &typed);
                let what = format!("{signed} signed and {saved} recognized of {typed:?}");
                assert_eq!(then, after("tide".into(), &typed[..signed]), "{what}");
                assert_eq!(after(then, &typed[saved..]), text, "{what}");
            }
        }
    }

    #[test]
    fn an_edit_that_only_formats_does_not_hide_the_saved_typing_after_it() {
        let typed = [Vec::new(), edit(4, 0, "s"), Vec::new()];
        assert_eq!(resume(&typed, &typed), (2, "tides".into()));
    }

    #[test]
    fn another_windows_keystroke_is_not_mistaken_for_ours() {
        for other in [edit(0, 0, "s"), edit(4, 0, "x"), edit(3, 1, "")] {
            assert_eq!(resume(&[other], &[edit(4, 0, "s")]), (0, "tide".into()));
        }
    }
}
