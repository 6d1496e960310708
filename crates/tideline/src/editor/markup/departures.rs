//! What has become of the suggestions that went out in a file.
//!
//! Wherever they and the file's changes touch, the words that each would leave are compared. So it does not matter
//! whether a suggestion was accepted, rejected, struck out or typed over there.
//!
//! | The file | Comes in as |
//! |---|---|
//! | Reads the same | Nothing |
//! | Has them whole, and more | The rest, as suggestions |
//! | Reads otherwise | A comment with both wordings. Also a suggestion, if accepting either would outdate the other. |
//! | [Formats their words otherwise](super::looks) | A comment that says how |
//! | Has accepted one that is withdrawn here | A comment |
//!
//! No suggestion is rejected on a file's word.

use std::{collections::BTreeSet, ops::Range, slice};

use tideline_core::{Attribute, Char, Dossier, Suggested, SuggestedFormat};

use super::{Change, Claim, MarkedRemark, MarkedThread, Run, Sheet, looks};
use crate::Problem;

/// Comparing words can scatter an untracked change among the words beside it, over so many knots at most.
const SCATTERED_KNOTS: usize = 6;
/// And with no more than this between two of them.
const SCATTERED_CHARS: usize = 256;
/// A remark of so many characters is within the format's limit, whatever their script.
const REMARK_CHARS: usize = 16_000;
/// The author of a comment that nobody wrote.
const THE_FILE: &str = "The Word file";
const UNSUGGESTED: &str = "That is only in this comment, since accepting both would mix the two.";

/// Some words, and how they look.
type Wording = (String, Vec<SuggestedFormat>);

/// The suggestions that went out in a file.
#[derive(Default)]
pub(super) struct Sent<'a> {
    pub all: &'a [Change],
    /// Those that have since been rejected, reworded or excluded.
    pub withdrawn: Vec<Change>,
    /// The names under which the file's settled text comes.
    pub untracked_by: BTreeSet<String>,
}

/// What is left of a file's changes.
#[derive(Default)]
pub(super) struct Compared {
    pub changes: Vec<Change>,
    pub departures: Vec<Departure>,
    /// How many only repeated what went out.
    pub known: usize,
}

/// Some text on which a file does not have an earlier suggestion.
pub(super) struct Departure {
    range: Range<usize>,
    pub text: String,
}

/// Changes of words with no more than white space between them.
#[derive(Default)]
struct Knot {
    range: Range<usize>,
    ours: Vec<Change>,
    theirs: Vec<Change>,
}

pub(super) fn compare(
    dossier: &Dossier,
    (root, sheet): (Char, &Sheet),
    sent: &Sent,
    changes: Vec<Change>,
) -> Result<Compared, Problem> {
    let departures = lost_formatting(sent.all, &changes).collect();
    let (words, formatting): (_, Vec<_>) = changes.into_iter().partition(is_of_words);
    let mut compared = Compared { departures, ..Compared::default() };
    for ours in sent.withdrawn.iter().filter(|it| !is_of_words(it)) {
        let theirs = Vec::from_iter(formatting.iter().filter(|it| touch(ours, it)));
        compared.departures.extend(sent.accepted_in_vain(sheet, ours, &theirs));
    }
    let knots = knots(sheet, sent.all, words);
    let suggest = |range: Range<usize>, (text, formats), theirs: &[&Change]| {
        let positions = range.start as u32..range.end as u32;
        let blank = dossier.plan_suggestion_in((root, &sheet.chars), positions, text)?;
        let claimed_at_s = theirs.last().map_or(0, |it| it.1.claimed_at_s);
        Ok::<_, Problem>(Suggested {
            formats,
            claimed_author: authors(theirs),
            claimed_at_s,
            ..blank
        })
    };
    let mut is_settled = vec![false; knots.len()];
    for nth in (0..knots.len()).filter(|&it| !knots[it].ours.is_empty()) {
        if let Some(run) = runs_around(&knots, nth, &is_settled)
            .into_iter()
            .find(|it| agree(sheet, &knots[it.clone()]))
        {
            compared.known += knots[run.clone()].iter().map(|it| it.theirs.len()).sum::<usize>();
            compared.departures.extend(sent.departures_within(sheet, &knots[run.clone()]));
            is_settled[run].fill(true);
        }
    }
    for nth in (0..knots.len()).filter(|&it| !knots[it].keeps_ours(sheet)) {
        for run in runs_around(&knots, nth, &is_settled) {
            let Some((range, words)) = beside_ours(sheet, &knots[run.clone()]) else { continue };
            let rest = suggest(range.clone(), words, &their_own(&knots[run.clone()]))?;
            if rest.fits() {
                compared.departures.extend(sent.departures_within(sheet, &knots[run.clone()]));
                compared.changes.push((range.start, rest));
                is_settled[run].fill(true);
                break;
            }
        }
    }
    let unsettled = knots.into_iter().zip(is_settled).filter(|it| !it.1);
    for knot in unsettled.flat_map(|it| it.0.untied(sheet)) {
        if knot.keeps_ours(sheet) {
            compared.departures.extend(sent.departures_within(sheet, slice::from_ref(&knot)));
            compared.changes.extend(knot.theirs);
        } else {
            let words = wording(sheet, knot.range.clone(), &knot.theirs);
            let rival = suggest(knot.range.clone(), words, &their_own(slice::from_ref(&knot)))?;
            let ours = Vec::from_iter(knot.ours.iter().map(|it| describe(&it.1))).join(", and to ");
            let mut text =
                format!("The suggestion to {ours} is struck out, rejected or altered in the file.");
            if rival.was != rival.text {
                text += &format!(" In its place, the file would {}.", describe(&rival));
                match rival.fits() && knot.ours.iter().all(|it| cannot_mix(&it.1, &rival)) {
                    true => compared.changes.push((knot.range.start, rival)),
                    false => text += &format!(" {UNSUGGESTED}"),
                }
            }
            compared.departures.push(Departure { range: knot.range, text });
        }
    }
    compared.changes.extend(formatting);
    Ok(compared)
}

impl Sent<'_> {
    /// What there is to tell of some knots in which the file has our words.
    fn departures_within(&self, sheet: &Sheet, run: &[Knot]) -> Vec<Departure> {
        let ours = Vec::from_iter(run.iter().flat_map(|it| &it.ours));
        let theirs = Vec::from_iter(run.iter().flat_map(|it| &it.theirs));
        let withdrawn = ours.iter().filter(|it| self.withdrawn.contains(it));
        let mut all =
            Vec::from_iter(withdrawn.filter_map(|it| self.accepted_in_vain(sheet, it, &theirs)));
        if ours.iter().any(|it| !it.1.text.is_empty()) {
            let restyled = looks::restyled(sheet, range_of_run(run), ours.iter().copied(), theirs);
            all.extend((!restyled.is_empty()).then(|| {
                let ours = Vec::from_iter(ours.iter().map(|it| describe(&it.1))).join(", and to ");
                let text = format!(
                    "The file has {}, in the suggestion to {ours}. Accepting it here does not do that.",
                    restyled.join(", and ")
                );
                Departure { range: range_of_run(run), text }
            }));
        }
        all
    }

    /// What to say if their changes have a withdrawn suggestion as settled text.
    fn accepted_in_vain(
        &self,
        sheet: &Sheet,
        ours: &Change,
        theirs: &[&Change],
    ) -> Option<Departure> {
        let is_tracked = |it: &&Change| !self.untracked_by.contains(&it.1.claimed_author);
        let tracked = Vec::from_iter(theirs.iter().copied().filter(is_tracked).cloned());
        let gist = sheet.gist(ours.0, &ours.1);
        (tracked.len() < theirs.len() && sheet.runs_of(&tracked).all(|it| it.0 != gist)).then(|| {
            let text = format!(
                "The suggestion to {} is accepted in the file, but has been rejected or withdrawn here.",
                describe(&ours.1)
            );
            Departure { range: range_of(ours), text }
        })
    }
}

/// What to say in place of a change, if it could mix with one that its author made in an earlier file and not in this.
pub(super) fn revision(sheet: &Sheet, withdrawn: &[Change], new: &Change) -> Option<Departure> {
    let range = range_of(new);
    let clashes = |old: &&Change| {
        let other = range_of(old);
        old.1.claimed_author == new.1.claimed_author
            && is_blank(sheet, range.end.min(other.end)..range.start.max(other.start))
            && (is_of_words(old) && is_of_words(new) && !old.1.text.is_empty())
            && !cannot_mix(&old.1, &new.1)
    };
    let (old, new) = (describe(&withdrawn.iter().find(clashes)?.1), describe(&new.1));
    let text =
        format!("An earlier file would {old}. In its place, this one would {new}. {UNSUGGESTED}");
    Some(Departure { range, text })
}

/// The suggestions that only format some words, where the file changes nothing. Word cannot track a link or an anchor.
fn lost_formatting(sent: &[Change], changes: &[Change]) -> impl Iterator<Item = Departure> {
    let shows = |it: &SuggestedFormat| !matches!(it.attribute, Attribute::LINK | Attribute::ANCHOR);
    let formatting =
        sent.iter().filter(move |it| !is_of_words(it) && it.1.formats.iter().any(shows));
    formatting.filter_map(|it| {
        let text = format!("The suggestion to {} is not in the file.", describe(&it.1));
        (!changes.iter().any(|other| touch(it, other)))
            .then_some(Departure { range: range_of(it), text })
    })
}

fn knots(sheet: &Sheet, sent: &[Change], theirs: Vec<Change>) -> Vec<Knot> {
    let ours = sent.iter().filter(|it| is_of_words(it)).map(|it| (it.clone(), true));
    let mut all = Vec::from_iter(ours.chain(theirs.into_iter().map(|it| (it, false))));
    all.sort_by_key(|it| it.0.0);
    let (mut knots, mut reach) = (Vec::<Knot>::new(), 0);
    for (change, is_ours) in all {
        let range = range_of(&change);
        if knots.is_empty() || !is_blank(sheet, reach..range.start) {
            knots.push(Knot { range: range.clone(), ..Knot::default() });
        }
        // Words that begin like those after them could as well have been added after those.
        let after = sheet.letters.get(range.end..).unwrap_or_default();
        let slack = change.1.text.chars().zip(after).take_while(|it| is_ours && it.0 == *it.1);
        reach = reach.max(range.end + slack.count());
        let Some(knot) = knots.last_mut() else { continue };
        knot.range.end = knot.range.end.max(range.end);
        if is_ours { &mut knot.ours } else { &mut knot.theirs }.push(change);
    }
    knots
}

/// The runs of knots among which one's changes could be scattered, the shortest first.
fn runs_around(knots: &[Knot], nth: usize, is_settled: &[bool]) -> Vec<Range<usize>> {
    let of_length = |length: usize| {
        ((nth + 1).saturating_sub(length)..=nth).map(move |start| start..start + length)
    };
    let are_near = |it: &[Knot]| it[1].range.start <= it[0].range.end + SCATTERED_CHARS;
    let is_open = |run: &Range<usize>| {
        is_settled.get(run.clone()).is_some_and(|it| !it.contains(&true))
            && knots[run.clone()].windows(2).all(are_near)
    };
    (1..=SCATTERED_KNOTS).flat_map(of_length).filter(is_open).collect()
}

fn range_of_run(run: &[Knot]) -> Range<usize> {
    run[0].range.start..run[run.len() - 1].range.end
}

/// Whether both sides would leave the same words.
fn agree(sheet: &Sheet, run: &[Knot]) -> bool {
    wording(sheet, range_of_run(run), run.iter().flat_map(|it| &it.ours)).0
        == wording(sheet, range_of_run(run), run.iter().flat_map(|it| &it.theirs)).0
}

/// The one change that would make our wording theirs, if it touches no suggestion of ours, and adds less than
/// their changes do.
fn beside_ours(sheet: &Sheet, run: &[Knot]) -> Option<(Range<usize>, Wording)> {
    let (whole, ours) = (range_of_run(run), Vec::from_iter(run.iter().flat_map(|it| &it.ours)));
    let (theirs, formats) = wording(sheet, whole.clone(), run.iter().flat_map(|it| &it.theirs));
    // A deletion that they have rejected is not one that they have accepted and typed again.
    ours.iter().all(|it| !it.1.was.contains(&it.1.text)).then_some(())?;
    let added: usize =
        run.iter().flat_map(|it| &it.theirs).map(|it| it.1.text.chars().count()).sum();
    (0..=ours.len()).find_map(|nth| {
        let (before, after) = ours.split_at(nth);
        let start = before.last().map_or(whole.start, |it| range_of(it).end);
        let end = after.first().map_or(whole.end, |it| it.0);
        let head = wording(sheet, whole.start..start, before.iter().copied()).0;
        let tail = wording(sheet, end..whole.end, after.iter().copied()).0;
        let new = Vec::from_iter(theirs.strip_prefix(&head)?.strip_suffix(&tail)?.chars());
        let old = sheet.letters.get(start..end).filter(|&it| *it != *new)?;
        let lead = shared_words(old.iter().zip(&new));
        let trail = shared_words(old[lead..].iter().rev().zip(new[lead..].iter().rev()));
        ((lead > 0 || before.is_empty()) && (trail > 0 || after.is_empty())).then_some(())?;
        let text = Some(&new[lead..new.len() - trail]).filter(|it| it.len() < added)?;
        let (shift, last) = ((head.chars().count() + lead) as u32, text.len() as u32 + 1);
        let clipped = formats.iter().map(|it| SuggestedFormat {
            slots: it.slots.start.saturating_sub(shift).max(1)
                ..it.slots.end.saturating_sub(shift).min(last),
            ..it.clone()
        });
        let formats = clipped.filter(|it| !it.slots.is_empty()).collect();
        Some((start + lead..end - trail, (text.iter().collect(), formats)))
    })
}

/// How many letters two texts begin with alike, up to the last white space among those.
fn shared_words<'a>(pairs: impl Iterator<Item = (&'a char, &'a char)>) -> usize {
    let shared = pairs.take_while(|it| it.0 == it.1).zip(1..);
    shared.filter(|it| it.0.0.is_whitespace()).last().map_or(0, |it| it.1)
}

/// The file's changes in some knots, without those that only repeat ours, unless all do.
fn their_own(run: &[Knot]) -> Vec<&Change> {
    let all = Vec::from_iter(run.iter().flat_map(|it| &it.theirs));
    let is_repeat = |(_, it): &&Change| {
        let mut ours = run.iter().flat_map(|it| &it.ours);
        ours.any(|(_, ours)| match it.text.trim() {
            "" => ours.was.trim() == it.was.trim(),
            added => ours.text.trim() == added,
        })
    };
    let own = Vec::from_iter(all.iter().copied().filter(|it| !is_repeat(it)));
    if own.is_empty() { all } else { own }
}

/// Those who add words, or else those who delete them.
fn authors(changes: &[&Change]) -> String {
    let adds = changes.iter().any(|it| !it.1.text.is_empty());
    let changes = changes.iter().filter(|it| !adds || !it.1.text.is_empty());
    let names = BTreeSet::from_iter(changes.map(|it| it.1.claimed_author.as_str()));
    Claim { name: Vec::from_iter(names).join(" and "), at_s: None }.cleaned_name()
}

impl Knot {
    /// Sets apart their changes to the paragraphs before and after ours, which cannot be ours in another form.
    fn untied(mut self, sheet: &Sheet) -> Vec<Self> {
        let ends =
            self.ours.first().map(|it| it.0).zip(self.ours.iter().map(|it| range_of(it).end).max());
        let Some((start, end)) = ends.filter(|_| !self.keeps_ours(sheet)) else {
            return vec![self];
        };
        let has_break =
            |it: Range<usize>| sheet.letters.get(it).is_some_and(|it| it.contains(&'\n'));
        // Only a change that adds or deletes a break can be told of on either side of one.
        let is_of_lines = |(_, it): &Change| it.text.contains('\n') || it.was.contains('\n');
        let movable = self.ours.iter().filter(|it| is_of_lines(it));
        let movable = BTreeSet::from_iter(movable.flat_map(|it| it.1.text.split_whitespace()));
        let is_own = |it: &Change| {
            let adds_lines = it.1.text.contains('\n');
            let (mut words, ours) = (it.1.text.split_whitespace(), &self.ours);
            match adds_lines {
                true => {
                    movable.is_empty()
                        && !words.any(|it| ours.iter().any(|own| own.1.text.contains(it)))
                }
                false => !words.any(|it| movable.contains(it)),
            }
        };
        let is_before = |it: &&Change| has_break(range_of(it).end..start) && is_own(it);
        let is_after = |it: &&Change| has_break(end..it.0) && is_own(it);
        let lead = self.theirs.iter().take_while(is_before).count();
        let trail = self.theirs[lead..].iter().rev().take_while(is_after).count();
        let after = self.theirs.split_off(self.theirs.len() - trail);
        let before = Vec::from_iter(self.theirs.drain(..lead));
        let ranges = || self.theirs.iter().map(range_of);
        self.range = ranges().map(|it| it.start).fold(start, usize::min)
            ..ranges().map(|it| it.end).fold(end, usize::max);
        let apart = |theirs| Self { theirs, ..Self::default() };
        vec![apart(before), self, apart(after)]
    }

    /// Whether every suggestion of ours is among their changes.
    fn keeps_ours(&self, sheet: &Sheet) -> bool {
        let ours = Vec::from_iter(sheet.runs_of(&self.ours));
        let known = ours.iter().map(|it| it.0.clone()).collect();
        let met = sheet.runs(&self.theirs, &known).into_iter().filter_map(|run| match run {
            Run::Known(_, gist) => Some(gist),
            Run::Interrupted(it) => Some(it.gist),
            Run::New(_) => None,
        });
        let met = BTreeSet::from_iter(met);
        let kept = ours.into_iter().filter(|it| met.contains(&it.0)).flat_map(|it| it.1);
        BTreeSet::from_iter(kept).len() == self.ours.len()
    }
}

impl Departure {
    /// It is on its own text, or else on the word before, or the next. A draft with no text can have none.
    pub fn thread(&self, sheet: &Sheet) -> Option<MarkedThread> {
        let Range { start: mut from, end: mut to } = self.range;
        if is_blank(sheet, from..to) {
            let is_inked = |it: &char| !it.is_whitespace();
            let (before, after) = sheet.letters.split_at_checked(from)?;
            let at = before
                .iter()
                .rposition(is_inked)
                .or_else(|| Some(from + after.iter().position(is_inked)?))?;
            from = at - sheet.letters[..at].iter().rev().take_while(|it| is_inked(it)).count();
            to = at + sheet.letters[at..].iter().take_while(|it| is_inked(it)).count();
        }
        let remark = |part: &[char]| MarkedRemark {
            text: part.iter().collect(),
            by: Claim { name: THE_FILE.into(), at_s: None },
        };
        let remarks = Vec::from_iter(self.text.chars()).chunks(REMARK_CHARS).map(remark).collect();
        Some(MarkedThread { from: from as u32, to: to as u32, resolved: false, remarks })
    }
}

/// How some text would read with some changes to it, and how their words would look.
fn wording<'a>(
    sheet: &Sheet,
    range: Range<usize>,
    changes: impl IntoIterator<Item = &'a Change>,
) -> Wording {
    let (mut letters, mut formats, mut done) = (Vec::new(), Vec::new(), range.start);
    for change @ (at, it) in changes {
        letters.extend_from_slice(sheet.letters.get(done..*at).unwrap_or_default());
        let shift = letters.len() as u32;
        formats.extend(it.formats.iter().map(|it| SuggestedFormat {
            slots: it.slots.start + shift..it.slots.end + shift,
            ..it.clone()
        }));
        letters.extend(it.text.chars());
        done = done.max(range_of(change).end);
    }
    letters.extend_from_slice(sheet.letters.get(done..range.end).unwrap_or_default());
    (letters.into_iter().collect(), formats)
}

/// Whether `new` adds no words, or each does away with the words that `old` is on, so that only one can be accepted.
fn cannot_mix(old: &Suggested, new: &Suggested) -> bool {
    let replaces = |it: &Suggested| it.was.contains(&old.was) && !it.text.contains(&old.was);
    new.text.is_empty() || replaces(old) && replaces(new)
}

fn describe(Suggested { was, text, .. }: &Suggested) -> String {
    let quoted = |words: &str| match words.trim_matches('\n') {
        "" => "a break between paragraphs".into(),
        words => format!("“{words}”"),
    };
    match (was.is_empty(), text.is_empty()) {
        _ if was == text => format!("change the formatting of {}", quoted(was)),
        (true, _) => format!("add {}", quoted(text)),
        (_, true) => format!("delete {}", quoted(was)),
        _ => format!("replace {} with {}", quoted(was), quoted(text)),
    }
}

fn range_of((at, it): &Change) -> Range<usize> {
    *at..at + it.was.chars().count()
}

fn touch(one: &Change, other: &Change) -> bool {
    other.0 <= range_of(one).end && one.0 <= range_of(other).end
}

fn is_of_words((_, it): &Change) -> bool {
    it.was != it.text
}

/// True as well of a range that ends before it starts.
fn is_blank(sheet: &Sheet, range: Range<usize>) -> bool {
    sheet.letters.get(range).unwrap_or_default().iter().all(|it| it.is_whitespace())
}
