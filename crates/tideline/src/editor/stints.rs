//! Someone's latest work in readable pieces, from which to choose the moment that a removal reaches
//! back to. The choice is of an operation: a thief can claim any time.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use tideline_core::{
    Action, Anchor, Dossier, Edit, Key, Log, Op, Setting, View,
    graph::{BranchId, Effect, Piece},
    rule::Entry,
};
use utoipa::{IntoParams, ToSchema};

use super::claimed_times::ClaimedTimes;
use crate::{
    Person, Problem, Service, Viewed, excerpt,
    history::why,
    lookup,
    permissions::{charters::deciders, history},
};

const LISTED: u32 = 300;
const STINT_CHARS: usize = 160;
/// How far back to look on each branch, in operations for each stint that is asked for.
const DEPTH_PER_STINT: u32 = 170;
/// After so long without a keystroke, someone else may be at the keyboard.
const PAUSE_S: u32 = 60;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Reach {
    /// At most so many. By default, 300.
    limit: Option<u32>,
}

/// One act: a permission operation, an edit, or the keystrokes that type or erase in one place, up to
/// the end of a sentence.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Stint {
    /// The id of its first operation.
    pub op: String,
    /// Whose key signed it.
    pub author: Person,
    /// What it did, in words that follow their name.
    pub summary: String,
    /// The start of what it inserts.
    pub text: String,
    /// How many characters it deletes.
    pub deleted: usize,
    /// The time claimed for it, in Unix seconds. It is for display only.
    pub claimed_at_s: Option<u32>,
    /// Whether that is only the time of later work, whose signature covers it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_earlier: bool,
    /// Whether this is the last that is listed, and a limit has left out others.
    pub follows_unlisted: bool,
}

/// Someone's latest stints that count, newest first.
pub async fn stints(
    service: &Service,
    dossier: &str,
    who: String,
    Reach { limit }: Reach,
) -> Result<Viewed<Vec<Stint>>, Problem> {
    let list = move |dossier: &Dossier| {
        let view = dossier.now();
        let (who, limit) = (lookup::person(&view, &who)?, limit.unwrap_or(LISTED));
        let deeds = view.ledger().authored_by(who).iter().copied();
        let deeds = deeds.filter(|&entry| !view.is_excluded(view.graph().op_of(entry)));
        let stints = Stints::new(dossier).with_edits(&counted_edits(&view, who), limit);
        Ok(stints.with_deeds(deeds, limit).newest(limit))
    };
    service.view(dossier, list).await
}

/// Some of what someone's latest excluded edits wrote.
pub async fn last_excluded(
    service: &Service,
    dossier: &str,
    who: String,
) -> Result<Viewed<String>, Problem> {
    let read = move |dossier: &Dossier| {
        let view = dossier.now();
        let pieces = view.excluded_edits(lookup::key(&who)?);
        let latest = &pieces[pieces.len().saturating_sub(STINT_CHARS)..];
        Ok(String::from_iter(view.quote(latest).chars().take(STINT_CHARS)))
    };
    service.view(dossier, read).await
}

/// The edits of `who` that count.
pub(crate) fn counted_edits(view: &View, who: Key) -> Vec<(BranchId, Range<u32>)> {
    let branches = view.graph().branches_of(who, Log::Edits).iter();
    branches.flat_map(|&branch| view.counted(branch).map(move |seqs| (branch, seqs))).collect()
}

/// Gathers the stints of some edits and permission operations.
pub(crate) struct Stints<'a> {
    dossier: &'a Dossier,
    times: ClaimedTimes<'a>,
    /// The operations of each stint, in order.
    runs: Vec<Vec<Piece<'a>>>,
    /// Whether a limit has left any out.
    is_partial: bool,
}

impl<'a> Stints<'a> {
    pub fn new(dossier: &'a Dossier) -> Self {
        let times = ClaimedTimes::in_graph(dossier.graph());
        Self { dossier, times, runs: Vec::new(), is_partial: false }
    }

    /// Adds the last `limit` stints of `edits`, which are in order on each branch.
    pub fn with_edits(mut self, edits: &[(BranchId, Range<u32>)], limit: u32) -> Self {
        let (graph, mut runs) = (self.dossier.graph(), Vec::<Vec<Piece>>::new());
        let ends = BTreeMap::from_iter(edits.iter().map(|(branch, seqs)| (branch, seqs.end)));
        for (branch, seqs) in edits {
            let oldest = ends[branch].saturating_sub(limit.saturating_mul(DEPTH_PER_STINT));
            self.is_partial |= seqs.start < oldest;
            let first = runs.len();
            let ops = (seqs.start.max(oldest)..seqs.end).map(|it| graph.branch(*branch).op_at(it));
            for piece in ops.map(|op| graph.piece(op)).filter(|piece| !piece.is_note()) {
                match runs[first..].last_mut() {
                    Some(run) if self.goes_on(run, &piece) => run.push(piece),
                    _ => runs.push(vec![piece]),
                }
            }
        }
        self.is_partial |= keep_newest(&mut runs, limit);
        self.runs.append(&mut runs);
        self
    }

    /// Adds the last `limit` of some permission operations, each as a stint of its own.
    pub fn with_deeds(mut self, entries: impl Iterator<Item = Entry>, limit: u32) -> Self {
        let graph = self.dossier.graph();
        let deeds = entries.filter(|&entry| entry != Entry::CREATE);
        let mut runs = Vec::from_iter(deeds.map(|entry| vec![graph.piece(graph.op_of(entry))]));
        self.is_partial |= keep_newest(&mut runs, limit);
        self.runs.append(&mut runs);
        self
    }

    /// The last `limit` of all that were added, newest first.
    pub fn newest(mut self, limit: u32) -> Vec<Stint> {
        self.is_partial |= keep_newest(&mut self.runs, limit);
        let mut stints = Vec::from_iter(self.runs.iter().map(|run| self.describe(run)));
        if let Some(oldest) = stints.last_mut() {
            oldest.follows_unlisted = self.is_partial;
        }
        stints
    }

    /// Whether `next` is one more keystroke of the same kind, in the same place, at the same sitting.
    /// Anything else may be a thief's first act, so it must be possible to choose it.
    fn goes_on(&self, run: &[Piece], next: &Piece) -> bool {
        let (dossier, last) = (self.dossier, run[run.len() - 1]);
        let is_adjacent = match (last.effect(), next.effect()) {
            (Effect::Typed { chars: earlier, .. }, Effect::Typed { anchor, .. }) => {
                anchor == Anchor::after(earlier.start) && !self.begins_a_sentence(run, next)
            }
            (Effect::Erased { chars: earlier, .. }, Effect::Erased { chars, .. }) => {
                let place = |char| (dossier.root_of(char), dossier.position_of(char));
                place(earlier.start) == place(chars.start)
            }
            _ => false,
        };
        is_adjacent && run.len() < STINT_CHARS && !self.is_interrupted(last.first(), next.first())
    }

    fn begins_a_sentence(&self, run: &[Piece], next: &Piece) -> bool {
        let graph = self.dossier.graph();
        let backward = run.iter().chain([next]).rev().flat_map(Piece::chars);
        let mut backward = backward.flat_map(|chars| graph.chars(chars)).peekable();
        match (backward.next(), backward.peek()) {
            (Some('\n'), last) => last != Some(&'\n'),
            (_, Some('\n')) => true,
            (Some(' '), _) => false,
            _ => backward.find(|&it| it != ' ').is_some_and(|it| ".!?。！？".contains(it)),
        }
    }

    /// Whether the author of two edits paused, or signed a permission operation, between them.
    fn is_interrupted(&self, last: Op, next: Op) -> bool {
        let graph = self.dossier.graph();
        let deeds = graph.ledger().authored_by(graph.author(next));
        let deeds_before = |op| deeds.partition_point(|&entry| graph.op_of(entry) < op);
        let times = self.times.of(last).zip(self.times.of(next));
        deeds_before(last) != deeds_before(next)
            || times.is_some_and(|(last_s, next_s)| last_s.abs_diff(next_s) > PAUSE_S)
    }

    fn describe(&self, run: &[Piece]) -> Stint {
        let (view, graph, op) = (self.dossier.now(), self.dossier.graph(), run[0].first());
        let text = String::from_iter(view.quote(run).chars().take(STINT_CHARS));
        let mut deleted = Vec::new();
        let summary = match run[0].effect() {
            Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } => {
                why::insertion(self.dossier, chars.start, text.chars())
            }
            Effect::Erased { .. } | Effect::Edit(Edit::Delete { .. }) => {
                deleted.extend(run.iter().flat_map(Piece::chars));
                let is_backspacing = run.len() > 1 && deleted[0].start > deleted[1].start;
                if is_backspacing {
                    deleted.reverse();
                }
                why::deletion(self.dossier, op, &mut deleted)
            }
            Effect::Permission { entry, .. } => match view.ledger().motion(entry) {
                Some(motion) => backing(&view, motion),
                None => history::summary(&view, &self.times, entry),
            },
            Effect::Edit(Edit::Set { setting: Setting::PersonName(who, name), .. }) => {
                format!("gave {} the name {}", Person::of(&view, *who), excerpt(name.chars()))
            }
            _ => why::summary(self.dossier, op),
        };
        Stint {
            op: graph.id(op).to_string(),
            author: Person::of(&view, graph.author(op)),
            summary,
            text,
            deleted: deleted.iter().map(|chars| chars.len()).sum(),
            claimed_at_s: self.times.of(op),
            may_be_earlier: self.times.is_borrowed(op)
                && self.times.is_borrowed(run[run.len() - 1].last()),
            follows_unlisted: false,
        }
    }
}

/// An endorsement of `motion`, in words that need no glossary and no ids.
fn backing(view: &View, motion: Entry) -> String {
    match view.ledger().get(motion).action {
        Action::Grant { who, role, .. } => {
            format!("backed making {} {role}", Person::of(view, who))
        }
        Action::Revoke { who, .. } => format!("backed the removal of {}", Person::of(view, who)),
        _ => format!("backed giving the last word to {}", deciders(view, motion)),
    }
}

/// Puts the newest first, drops all beyond `limit`, and says whether there were any such.
fn keep_newest(runs: &mut Vec<Vec<Piece>>, limit: u32) -> bool {
    runs.sort_unstable_by_key(|run| Reverse(run[0].first()));
    let has_more = runs.len() > limit as usize;
    runs.truncate(limit as usize);
    has_more
}
