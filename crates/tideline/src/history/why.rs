//! What an operation did, and why it counts or does not, in plain words.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tideline_core::{Action, Char, Dossier, Edit, Op, Reason, Setting, View, graph::Effect};
use utoipa::ToSchema;

use crate::{Person, Problem, Service, Viewed, count, excerpt, hubs, lookup};

/// An operation and its verdict.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// Its id.
    pub op: String,
    /// Who signed it.
    pub author: Person,
    /// What it does, as the rest of a sentence about its author.
    pub summary: String,
    /// All the text that it inserts or says.
    pub text: Option<String>,
    /// In hexadecimal, the salt of an edit that has an `after`. Its id cannot be checked without it.
    pub salt: Option<String>,
    /// In hexadecimal, the canonical encoding of an edit that its author's peer signed unasked, by
    /// which anyone can check that it changes no text.
    pub note: Option<String>,
    /// Whether it is excluded.
    pub excluded: bool,
    /// Why, back to the grant or revocation that is finally responsible.
    pub grounds: Vec<Ground>,
}

/// One step of an explanation.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Ground {
    /// The step, as a sentence.
    pub sentence: String,
    /// The grant or revocation that it speaks of.
    pub op: Option<String>,
}

/// Why an operation counts, or does not.
pub async fn why(
    service: &Service,
    dossier: &str,
    op: String,
) -> Result<Viewed<Explanation>, Problem> {
    let answer = move |dossier: &Dossier| {
        Ok(explain(dossier, &dossier.now(), lookup::operation(dossier.graph(), &op)?))
    };
    service.view_whole(dossier, answer).await
}

pub(crate) fn explain(dossier: &Dossier, view: &View, op: Op) -> Explanation {
    let graph = dossier.graph();
    let is_unasked = graph.piece(op).is_note()
        || matches!(
            graph.piece(op).effect(),
            Effect::Edit(Edit::Set { setting: Setting::GivenUp(_), .. })
        );
    Explanation {
        op: graph.id(op).to_string(),
        author: Person::of(view, graph.author(op)),
        summary: summary(dossier, op),
        text: match graph.piece(op).edit() {
            Some(
                Edit::Insert { text, .. } | Edit::Comment { text, .. } | Edit::Reply { text, .. },
            ) => Some(text),
            _ => None,
        },
        salt: Some(graph.piece(op).salted_after())
            .filter(|after| !after.ops.is_empty() && graph.entry_of(op).is_none())
            .map(|after| hex::encode(after.salt)),
        note: is_unasked.then(|| graph.encoding(op)).flatten().map(hex::encode),
        excluded: view.is_excluded(op),
        grounds: grounds(view, op),
    }
}

pub(crate) fn grounds(view: &View, op: Op) -> Vec<Ground> {
    /// An attacker's chain of puppets can be any length.
    const STEPS: usize = 16;
    let with_reason = |op| (op, view.reason(op));
    let fallen = std::iter::successors(Some(with_reason(op)), |&(_, reason)| match reason {
        Reason::GrantFell { grant } => Some(with_reason(grant)),
        _ => None,
    });
    fallen.take(STEPS).map(|(op, reason)| ground(view, op, reason)).collect()
}

fn ground(view: &View, op: Op, reason: Reason) -> Ground {
    let graph = view.graph();
    let by = |op| Person::of(view, graph.author(op));
    let author = by(op);
    let (sentence, cause) = match reason {
        Reason::Create => ("It made the dossier, and always stands.".into(), None),
        Reason::Carried => ("The trustees have carried it.".into(), None),
        Reason::Seat { grant } if !view.takes_effect(op) => (
            format!("It changes nothing, because no admin seat of {author} covers it."),
            Some(grant),
        ),
        Reason::Seat { grant } => {
            (format!("It is covered by a seat that {} gave.", by(grant)), Some(grant))
        }
        Reason::NotKept { revocation } => (
            format!("{} revoked {author}, and had not seen or did not keep it.", by(revocation)),
            Some(revocation),
        ),
        Reason::BesideWaived { revocation } => (
            format!(
                "{} revoked {author}, who was let back in and wrote it before the whole of that \
                 revocation had reached them.",
                by(revocation)
            ),
            Some(revocation),
        ),
        Reason::GrantFell { grant } => (
            format!("{author} had a seat from {}, but that grant is excluded.", by(grant)),
            Some(grant),
        ),
        Reason::NoSeat => (format!("{author} held no seat when signing it."), None),
    };
    Ground { sentence, op: cause.map(|op| graph.id(op).to_string()) }
}

pub(crate) fn summary(dossier: &Dossier, op: Op) -> String {
    let (view, graph) = (dossier.now(), dossier.graph());
    let document = |char| document_of(dossier, char);
    let quote = |chars| excerpt(graph.chars(chars));
    match graph.piece(op).effect() {
        Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } => {
            insertion(dossier, chars.start, graph.chars(chars))
        }
        Effect::Erased { chars, .. } => deletion(dossier, op, &mut vec![chars]),
        Effect::NewDocument { name, .. } => format!("made the document {}", excerpt(name.chars())),
        Effect::Edit(Edit::Delete { ranges }) => deletion(dossier, op, &mut ranges.to_vec()),
        Effect::Edit(Edit::Comment { text, .. } | Edit::Reply { text, .. }) => {
            format!("commented {}", excerpt(text.chars()))
        }
        Effect::Edit(Edit::Suggest(it)) => format!("suggested {}", proposal(dossier, it)),
        Effect::Edit(Edit::Answer(it)) => {
            let what = graph.suggested(it.suggestion).map(|it| proposal(dossier, it));
            let verb = if it.accepts { "accepted" } else { "rejected" };
            format!("{verb} the suggestion of {}", what.unwrap_or_default())
        }
        Effect::Edit(Edit::Rely(_)) => "noted that they were editing an accepted suggestion".into(),
        Effect::Edit(Edit::Seen { .. }) => "noted which colleagues' edits they had seen".into(),
        Effect::Edit(Edit::Restored(run)) => format!("restored {}", quote(run.copy.clone())),
        Effect::Edit(Edit::Moved(moved)) if moved.is_untraced() => {
            format!("noted that text cut from {} may stand elsewhere", document(moved.first))
        }
        Effect::Edit(Edit::Moved(moved) | Edit::MovedLines(moved)) => {
            format!("moved {}", quote(moved.copy.clone()))
        }
        Effect::Edit(Edit::Claim(claim)) => {
            format!("noted which lines of {} a change concerns", document(claim.ranges[0].start))
        }
        Effect::Edit(&Edit::Mark { at, .. }) => format!("marked a collision in {}", document(at)),
        Effect::Edit(&Edit::Choose { at, .. }) => {
            format!("settled a collision in {}", document(at))
        }
        Effect::Edit(Edit::Format(format)) => {
            format!("formatted text in {}", document(format.first))
        }
        Effect::Edit(Edit::Set { setting, .. }) => setting_summary(&view, setting),
        Effect::Edit(Edit::Insert { .. } | Edit::NewDocument { .. }) => "edited".into(),
        Effect::Permission { entry, .. } => action_summary(&view, &view.ledger().get(entry).action),
    }
}

fn proposal(dossier: &Dossier, it: &tideline_core::Suggested) -> String {
    let (old, new) = (excerpt(it.was.chars()), excerpt(it.text.chars()));
    let change = match (it.was.is_empty(), it.text.is_empty()) {
        (true, _) => format!("adding {new}"),
        (_, true) => format!("deleting {old}"),
        _ if it.was == it.text => format!("formatting {old}"),
        _ => format!("{new} in place of {old}"),
    };
    format!("{change} in {}", document_of(dossier, it.first))
}

/// The summary of inserting `text`, of which `first` is the first character.
pub(crate) fn insertion(
    dossier: &Dossier,
    first: Char,
    text: impl Iterator<Item = char>,
) -> String {
    format!("inserted {} in {}", excerpt(text), document_of(dossier, first))
}

/// The summary of deleting one range of characters or more, by `op` or from it on. Of those it keeps only the
/// ones that were there to be seen: whoever restores text also deletes its hidden original.
pub(crate) fn deletion(dossier: &Dossier, op: Op, ranges: &mut Vec<Range<Char>>) -> String {
    let quote = |ranges: &[Range<Char>]| {
        excerpt(ranges.iter().flat_map(|chars| dossier.graph().chars(chars.clone())))
    };
    let (document, all) = (document_of(dossier, ranges[0].start), quote(ranges));
    let hidden = dossier.hidden_from_deleter(op);
    ranges.retain(|it| !hidden.contains(&it.start));
    match ranges.is_empty() {
        true if dossier.is_restoring(op) => format!("restored {all} in {document}"),
        true => format!("noted that the excluded {all} in {document} needs no restoring"),
        false => format!("deleted {} from {document}", quote(ranges)),
    }
}

fn document_of(dossier: &Dossier, char: Char) -> String {
    excerpt(dossier.now().document_name(dossier.root_of(char)).chars())
}

fn setting_summary(view: &View, setting: &Setting) -> String {
    let document = |op| excerpt(view.document_name(view.graph().chars_of(op).start).chars());
    match setting {
        Setting::Title(name) => format!("named the dossier {}", excerpt(name.chars())),
        Setting::PersonName(who, name) => format!("named {who:.8} {}", excerpt(name.chars())),
        Setting::KeyCard(card) => format!("recorded the card of {:.8}", card.keys()[0]),
        Setting::MovedTo(Some(id)) => format!("moved the work to the dossier {id:.12}"),
        Setting::MovedFrom(id) => format!("moved the work here from the dossier {id:.12}"),
        Setting::Transcribed(record) => {
            format!("recorded a step in the old dossier that concerns {:.8}", record.about)
        }
        Setting::Waived(who, _) if !who.is_sound() => {
            "waived what the move left out of its records".into()
        }
        Setting::Waived(who, _) => format!("waived a removal of {who:.8} in the old dossier"),
        Setting::GivenUp(_) => "gave up a change of permissions that was lost".into(),
        Setting::RemovalLost(who, true) => format!("barred {who:.8}, whose removal was lost"),
        Setting::RemovalLost(who, false) => format!("lifted the bar on {who:.8}"),
        Setting::MovedTo(None) => "called off the move to another dossier".into(),
        Setting::DocumentName(_, name) => format!("renamed a document {}", excerpt(name.chars())),
        Setting::DocumentDeleted(op, true) => format!("deleted the document {}", document(*op)),
        Setting::DocumentDeleted(op, false) => format!("brought back {}", document(*op)),
        Setting::Unfinished(_, Some(op)) => format!("began a large change to {}", document(*op)),
        Setting::Unfinished(_, None) => "marked a large change as finished".into(),
        Setting::WithheldHub(_) => "changed a list of hubs, whose addresses this copy lacks".into(),
        Setting::Hub(address, true) | Setting::ExposedHub(address, true) => {
            format!("listed the hub at {}", hubs::place_of(address))
        }
        Setting::Hub(address, false) | Setting::ExposedHub(address, false) => {
            format!("removed the hub at {}", hubs::place_of(address))
        }
        Setting::HubOnLink(who, address, is_named)
        | Setting::ExposedHubOnLink(who, address, is_named) => {
            let verb = if *is_named { "names" } else { "does not name" };
            format!("noted that the link of {who:.8} {verb} the hub at {}", hubs::place_of(address))
        }
        Setting::Exhibit { name, is_deleted, .. } => {
            let verb = if *is_deleted { "deleted" } else { "listed" };
            format!("{verb} the exhibit {}", excerpt(name.chars()))
        }
        Setting::Version(name, true) | Setting::ProvenVersion(name) => {
            format!("named a version {}", excerpt(name.chars()))
        }
        Setting::Version(name, false) => format!("unnamed the version {}", excerpt(name.chars())),
        Setting::Remark(_, text) => format!("reworded a comment to {}", excerpt(text.chars())),
        Setting::ClaimedAuthor(_, name) => {
            format!("noted that a file gives a comment's author as {}", excerpt(name.chars()))
        }
        Setting::Resolved(_, true) => "resolved a comment".into(),
        Setting::Resolved(_, false) => "reopened a comment".into(),
    }
}

fn action_summary(view: &View, action: &Action) -> String {
    match *action {
        Action::Create(ref founding) => {
            format!("made the dossier, with {}", count(founding.admins.len(), "founding admin"))
        }
        Action::Grant { who, role, .. } => format!("made {} {role}", Person::of(view, who)),
        Action::Revoke { who, .. } => format!("revoked {}", Person::of(view, who)),
        Action::Charter(ref charter) => {
            format!("proposed a charter with {}", count(charter.trustees.len(), "trustee"))
        }
        Action::Endorse { motion } => format!("endorsed {motion:.12}"),
    }
}
