//! Which of a file's comments and replies the document has already.
//!
//! Only two kinds can be in the file: those that went out in it, and those that an earlier import of it brought.
//! Each stands for one of the file's at most. Anything else is new, even if the same has been said before.

use std::{collections::BTreeMap, ops::Range};

use tideline_core::{Char, Dossier, Remark, Thread, View};

use super::{MarkedRemark, MarkedThread, Place, Plan, SentMarkup, Sheet, among};
use crate::{Kind, Problem};

/// A thread that the file may have.
struct Candidate<'a> {
    thread: &'a Thread<'a>,
    /// The text of the draft that it would be on there.
    places: Vec<Range<usize>>,
    /// Whether it may have gone out.
    is_sent: bool,
}

impl Plan {
    /// `sent` is absent if it is not known what the file began as. Any thread may then have gone out.
    pub(super) fn add_threads(
        &mut self,
        marked: Vec<MarkedThread>,
        (dossier, then): (&Dossier, &View),
        (root, sheet): (Char, &Sheet),
        sent: Option<&[SentMarkup]>,
    ) -> Result<(), Problem> {
        let present = dossier.now().threads();
        let candidates = candidates(&present, (dossier, then), (root, sheet), sent);
        let mut by_words = BTreeMap::<_, Vec<_>>::new();
        for (nth, Candidate { thread, .. }) in candidates.iter().enumerate() {
            for words in thread.remarks.iter().flat_map(|it| wordings(then, it)) {
                by_words.entry(words).or_default().push(nth);
            }
        }
        let is_same = |own: &Remark, it: &MarkedRemark| {
            let could_be = then.holds(own.op) || own.claimed_author == Some(&it.by.cleaned_name());
            could_be && wordings(then, own).contains(&gist_of_remark(&it.text))
        };
        let mut is_taken = vec![false; candidates.len()];
        for MarkedThread { from, to, resolved, mut remarks } in marked {
            let (from, to, total) = (from as usize, to as usize, remarks.len());
            let Some(first) = remarks.first() else { continue };
            let is_here =
                |it: &Candidate| it.places.iter().any(|it| it.start < to && from < it.end);
            let fits = |&nth: &usize| {
                let it = &candidates[nth];
                !is_taken[nth]
                    && (is_here(it) || it.is_sent && without_note(&first.text).is_some())
                    && it.thread.remarks.iter().any(|own| is_same(own, first))
            };
            let alike = by_words.get(&gist_of_remark(&first.text)).into_iter().flatten().copied();
            let place = match alike.filter(fits).min_by_key(|&nth| !is_here(&candidates[nth])) {
                Some(nth) => {
                    is_taken[nth] = true;
                    let thread = candidates[nth].thread;
                    let mut said = Vec::from_iter(&thread.remarks);
                    remarks.retain(|it| {
                        let twin = said.iter().position(|own| is_same(own, it));
                        twin.map(|nth| said.remove(nth)).is_none()
                    });
                    Place::After(thread.remarks.last().map_or(thread.op, |it| it.op))
                }
                None => {
                    let words = sheet.chars.get(from..to).unwrap_or_default();
                    let ends = words.first().zip(words.last()).map(|(&first, &last)| [first, last]);
                    let nothing =
                        || Kind::Invalid.because("a comment is on no text", "give it some");
                    Place::On(ends.ok_or_else(nothing)?, resolved)
                }
            };
            self.known += total - remarks.len();
            self.threads.push((place, remarks));
        }
        Ok(())
    }
}

fn candidates<'a>(
    present: &'a [Thread<'a>],
    (dossier, then): (&Dossier, &View),
    (root, sheet): (Char, &Sheet),
    sent: Option<&[SentMarkup]>,
) -> Vec<Candidate<'a>> {
    let recorded = among(sent.unwrap_or_default(), dossier, present.iter().map(|it| (it.op, it)));
    let went = |(place, thread)| Candidate { thread, places: vec![place], is_sent: true };
    let place =
        |it: &Thread| Some(*sheet.positions.get(&it.first)?..sheet.positions.get(&it.last)? + 1);
    let now = dossier.now();
    let others = present.iter().filter(|it| sent.is_none() || !then.holds(it.op)).map(|thread| {
        let as_made = now.thread_with_id(dossier.graph().id(thread.op));
        let mut places = Vec::from_iter(as_made.iter().chain([thread]).filter_map(place));
        let is_sent = sent.is_none() && dossier.root_of(thread.first) == root;
        if is_sent && places.is_empty() {
            // Its words have changed, and a comment on none is given the word before.
            let [start, end] =
                [thread.first, thread.last].map(|it| dossier.position_of(it) as usize);
            places.push(start.saturating_sub(2)..end + 1);
        }
        Candidate { thread, places, is_sent }
    });
    recorded.into_iter().map(went).chain(others).collect()
}

/// As it reads now, and as it did in the draft.
fn wordings(then: &View, remark: &Remark) -> [String; 2] {
    [remark.text, then.remark(remark.op).map_or(remark.text, |it| it.text)].map(gist_of_remark)
}

/// The rest of a remark, if an export has put a note in brackets before it to say that it is not on its own words.
fn without_note(text: &str) -> Option<&str> {
    Some(text.strip_prefix("[Th")?.split_once("]\n")?.1)
}

fn gist_of_remark(text: &str) -> String {
    without_note(text).unwrap_or(text).split_whitespace().collect::<Vec<_>>().join(" ")
}
