//! Someone's latest work in readable pieces, from which to choose the moment that a removal reaches
//! back to. The choice is of an operation: a thief can claim any time.

use serde::{Deserialize, Serialize};
use tideline_core::{
    Dossier, Edit, Key, Log, View,
    graph::{Effect, Piece},
};
use utoipa::{IntoParams, ToSchema};

use super::claimed_times::ClaimedTimes;
use crate::{Problem, Service, Viewed, lookup};

const LISTED: u32 = 300;
const STINT_CHARS: usize = 160;
/// How far back to look on each branch, in operations for each stint that is asked for.
const DEPTH_PER_STINT: u32 = 170;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Reach {
    /// At most so many. By default, 300.
    limit: Option<u32>,
}

/// Consecutive edits, up to the end of a sentence.
#[derive(Serialize, ToSchema)]
pub struct Stint {
    /// The id of the first.
    op: String,
    /// The start of what they insert.
    text: String,
    /// How many characters they delete.
    deleted: usize,
    claimed_at_s: Option<u32>,
    /// Whether this is the last that is listed, and there is earlier work for a higher limit to find.
    follows_unlisted: bool,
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
        Ok(latest(&view, lookup::person(&view, &who)?, limit.unwrap_or(LISTED)))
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

fn latest(view: &View, who: Key, limit: u32) -> Vec<Stint> {
    let (depth, mut is_partial) = (limit.saturating_mul(DEPTH_PER_STINT), false);
    let graph = view.graph();
    let mut stints = Vec::<(Vec<Piece>, String, usize)>::new();
    for &branch in graph.branches_of(who, Log::Edits) {
        let end = view.counted(branch).map(|seqs| seqs.end).max().unwrap_or(0);
        let oldest = end.saturating_sub(depth);
        is_partial |= view.counted(branch).any(|seqs| seqs.start < oldest);
        let first = stints.len();
        for seq in view.counted(branch).flat_map(|seqs| seqs.start.max(oldest)..seqs.end) {
            let piece = graph.piece(graph.branch(branch).op_at(seq));
            if piece.is_note() {
                continue;
            }
            let (inserted, deleted) = work(view, &piece);
            match stints[first..].last_mut() {
                Some((pieces, text, total)) if goes_on(text, &inserted) => {
                    pieces.push(piece);
                    *text += &inserted;
                    *total += deleted;
                }
                _ => stints.push((vec![piece], inserted, deleted)),
            }
        }
    }
    stints.sort_unstable_by_key(|(pieces, ..)| std::cmp::Reverse(pieces[0].first()));
    let times = ClaimedTimes::in_graph(graph);
    is_partial |= stints.len() > limit as usize;
    stints.truncate(limit as usize);
    let listed = stints.len();
    let describe = |(nth, (pieces, _, deleted)): (usize, (Vec<Piece>, _, _))| Stint {
        follows_unlisted: is_partial && nth + 1 == listed,
        op: graph.id(pieces[0].first()).to_string(),
        text: view.quote(&pieces).chars().take(STINT_CHARS).collect(),
        deleted,
        claimed_at_s: times.of(pieces[0].first()),
    };
    stints.into_iter().enumerate().map(describe).collect()
}

/// Whether `next` is a keystroke in the sentence that `text` began.
fn goes_on(text: &str, next: &str) -> bool {
    let has_ended = text.trim_end().ends_with(['.', '!', '?']) && !next.trim().is_empty();
    !has_ended && text.len() < STINT_CHARS && next.chars().count() <= 1
}

fn work(view: &View, piece: &Piece) -> (String, usize) {
    match piece.effect() {
        Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } => {
            (view.graph().chars(chars).take(STINT_CHARS).collect(), 0)
        }
        Effect::Erased { chars, .. } => (String::new(), chars.len()),
        Effect::Edit(Edit::Delete { ranges }) => {
            (String::new(), ranges.iter().map(|chars| chars.len()).sum())
        }
        _ => (String::new(), 0),
    }
}
