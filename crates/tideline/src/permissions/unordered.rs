//! Asking on which side of a removal's moment an act lies, where nothing signed says and the signs disagree.
//!
//! The engine goes by the weight of the subject's backlog. That stands only while the order of arrival and
//! the claimed times say the same. They decide nothing: they only have the user asked.

use serde::{Deserialize, Serialize};
use tideline_core::{Key, Log, Moment, Op, View, graph::Name};
use utoipa::ToSchema;

use super::charters::motion_in_words;
use crate::{Kind, Problem, list};

/// A grant or revocation that may have been signed before a removal's moment, or after it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UnorderedAct {
    /// Its id, to be given in `keep_acts` or `drop_acts`.
    pub op: String,
    /// What it is, as a noun: "the removal of Ann".
    pub words: String,
    /// Whether it has been given in either. Nothing is signed until it is.
    pub is_named: bool,
}

impl UnorderedAct {
    /// Those of `who` around `moment`. `awaited` is what colleagues have shown and not sent.
    pub(super) fn all(
        view: &View,
        who: Key,
        moment: &Moment,
        awaited: &[(Key, Name)],
    ) -> Result<Vec<Self>, Problem> {
        let (graph, edit) = (view.graph(), moment.op);
        let acts = view.unordered_acts(who, edit);
        let is_named = |op| moment.earlier.contains(&op) || moment.later.contains(&op);
        let before = view.before_moment(moment);
        if !moment.earlier.iter().chain(&moment.later).all(|it| acts.contains(it)) {
            let cause =
                "nothing was signed, since the order of an act that you named is not in doubt";
            return Err(Kind::Invalid.because(cause, "name only those that the preview asks about"));
        } else if !moment.earlier.iter().all(|&it| before.contains(graph, it)) {
            let cause = "nothing was signed, since an act that you keep follows one that you drop";
            return Err(Kind::Invalid.because(cause, "keep both, or drop both"));
        }
        let is_own_edit = |op| graph.author(op) == who && graph.entry_of(op).is_none();
        // Only the last edit of a run has a time, so the moment may be earlier than this.
        let mut later_proofs = graph.proofs().filter(|&(op, _)| op >= edit && is_own_edit(op));
        let edit_at_s = later_proofs.next().map(|(_, proof)| proof.claimed_at_s);
        let is_backlog_cut_short =
            awaited.iter().any(|(_, it)| it.log == Log::Edits && who.0.starts_with(&it.author));
        let mut arrivals =
            graph.pieces(acts.first().copied().unwrap_or(edit)..edit).map(|it| it.first());
        let last_of_others = arrivals.by_ref().filter(|&op| graph.author(op) != who).last();
        let guess = view.before_moment(&edit.into());
        let is_in_doubt = |act: Op| {
            let times = graph.proof(act).map(|it| it.claimed_at_s).zip(edit_at_s);
            match guess.contains(graph, act) {
                true => is_backlog_cut_short || times.is_some_and(|(act, edit)| act > edit),
                false => last_of_others > Some(act) || times.is_some_and(|(act, edit)| act < edit),
            }
        };
        let describe = |op| {
            let words = motion_in_words(view, graph.entry_of(op)?);
            Some(Self { op: graph.id(op).to_string(), words, is_named: is_named(op) })
        };
        Ok(acts
            .into_iter()
            .filter(|&it| is_named(it) || is_in_doubt(it))
            .filter_map(describe)
            .collect())
    }

    /// Why a removal with these acts cannot be signed as it was asked, if it cannot.
    pub fn refusal(acts: &[Self]) -> Option<Problem> {
        let open = Vec::from_iter(acts.iter().filter(|it| !it.is_named));
        let named = open.iter().map(|it| format!("{} ({:.12})", it.words, it.op));
        let named = list(&Vec::from_iter(named), "and");
        (!open.is_empty()).then(|| {
            Kind::Conflict.because(
                format!("nothing was signed, since nothing shows whether {named} came before that moment"),
                "add `--keep-act OP` for each that was the owner's, and `--drop-act OP` for each other",
            )
        })
    }
}
