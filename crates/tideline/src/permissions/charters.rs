//! Who the trustees are, and the charters that would change that.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{Action, Dossier, Key, View, rule::Entry};
use utoipa::ToSchema;

use super::{
    cards::Card, finality, intention::Intention, next_step::NextStep, remedies::Remedies,
    voice::Voice,
};
use crate::{Person, Problem, Service, Viewed, list};

/// A hostile admin can write any number of charters, each upholding any number of motions.
const LISTED: usize = 10;

/// The charter in force, by key. It is the same on every peer that holds the same operations.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Trustees {
    /// Its id. The first charter is the create, whose id is the dossier's.
    pub charter: String,
    /// Its trustees.
    pub trustees: Vec<String>,
    /// How many of them carry a motion.
    pub quorum: u32,
}

/// The charters that matter now, for people to read.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Charters {
    /// The one in force.
    pub in_force: Charter,
    /// Ten at most of those that await votes, the latest first.
    pub proposals: Vec<Proposal>,
    /// How many earlier ones await votes too.
    pub unlisted: usize,
}

/// What a charter says.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Charter {
    /// Its id.
    pub id: String,
    /// Who wrote it.
    pub author: Person,
    /// Its trustees.
    pub trustees: Vec<Person>,
    /// How many of them carry a motion.
    pub quorum: u32,
    /// Who has the last word under it, in words: "any 2 of Ann, Ben and Cat".
    pub deciders: String,
    /// What it would change, as a clause for this peer's person: "make Dee a trustee in place of Cat".
    pub change: String,
    /// The trustees of the charter that it follows whom it leaves out.
    pub leaves_out: Vec<Person>,
    /// The grants and revocations that it upholds, in words.
    pub upholds: Vec<String>,
    /// Those that it drops, in words.
    pub drops: Vec<String>,
    /// What is unsafe about so many trustees and such a quorum.
    pub weakness: Option<String>,
}

/// A charter that awaits votes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Proposal {
    /// What it says.
    pub charter: Charter,
    /// Whether it would replace the charter in force, rather than follow it.
    pub is_repair: bool,
    /// Who has voted for it and who has yet to, in a sentence.
    pub progress: String,
    /// The same, as data.
    pub step: NextStep,
    /// The request by which this person votes for it, if they can.
    pub remedy: Option<Intention>,
    /// All that in plain words.
    pub card: Card,
}

/// The charter in force.
pub async fn trustees(service: &Service, dossier: &str) -> Result<Viewed<Trustees>, Problem> {
    let describe = |dossier: &Dossier| {
        let (ledger, roster) = (dossier.graph().ledger(), dossier.roster());
        Ok(Trustees {
            charter: ledger.id(in_force(dossier)?).to_string(),
            trustees: roster.trustees().iter().map(Key::to_string).collect(),
            quorum: roster.quorum(),
        })
    };
    service.view(dossier, describe).await
}

/// The charter in force and those that await votes, with names.
pub async fn charters(service: &Service, dossier: &str) -> Result<Viewed<Charters>, Problem> {
    let me = service.peer.key();
    let describe = move |dossier: &Dossier| {
        let view = dossier.now();
        let voice = Voice { view: &view, me };
        let proposal = |it: tideline_core::Proposal| {
            let remedy =
                Remedies { view: &view, me }.vote(it.op).filter(|_| !it.ballot.voted.contains(&me));
            let step = NextStep::of_proposal(voice, &it);
            Some(Proposal {
                charter: Charter::of(voice, view.graph().entry_of(it.op)?),
                is_repair: it.is_repair,
                progress: finality::progress(&view, me, &it.ballot),
                card: voice.proposed(&step, remedy.as_ref()),
                step,
                remedy,
            })
        };
        let waiting = latest_proposals(&view);
        let unlisted = waiting.len().saturating_sub(LISTED);
        let proposals = waiting.into_iter().take(LISTED).filter_map(proposal).collect();
        Ok(Charters { in_force: Charter::of(voice, in_force(dossier)?), proposals, unlisted })
    };
    service.view(dossier, describe).await
}

/// The charters that await votes, the latest first, but for those that a later one repeats and adds
/// to. Asking for votes on both would split them.
pub(crate) fn latest_proposals(view: &View) -> Vec<tideline_core::Proposal> {
    let (mut proposals, mut seen) = (view.proposals(), BTreeSet::new());
    proposals.retain(|it| {
        let terms =
            (it.follows, BTreeSet::from_iter(it.trustees.clone()), it.quorum, it.drops.clone());
        // One that has no vote may be anybody's, so it hides no other.
        if it.ballot.voted.is_empty() { !seen.contains(&terms) } else { seen.insert(terms) }
    });
    proposals
}

fn in_force(dossier: &Dossier) -> Result<Entry, Problem> {
    dossier.roster().charter().ok_or_else(|| tideline_node::Error::Incomplete.into())
}

impl Charter {
    /// Describes a charter, or the create.
    pub(crate) fn of(voice: Voice, charter: Entry) -> Self {
        let (view, ledger) = (voice.view, voice.view.ledger());
        let drops = motions_in_words(view, &Vec::from_iter(ledger.drops(charter)));
        let (trustees, quorum) = (ledger.trustees_of(charter), ledger.quorum_of(charter));
        let earlier = ledger.follows(charter).map_or(&[][..], |it| ledger.trustees_of(it));
        let person = |&who: &Key| Person::of(view, who);
        Self {
            id: ledger.id(charter).to_string(),
            author: Person::of(view, ledger.get(charter).author),
            trustees: trustees.iter().map(person).collect(),
            quorum,
            deciders: deciders(view, charter),
            leaves_out: earlier.iter().filter(|it| !trustees.contains(it)).map(person).collect(),
            upholds: motions_in_words(view, ledger.upholds(charter)),
            change: voice.change(trustees, quorum, &drops),
            drops,
            weakness: weakness(trustees.len(), quorum as usize).map(String::from),
        }
    }
}

/// Who has the last word under a charter: "Ann alone", or "any 2 of Ann, Ben and Cat".
pub(crate) fn deciders(view: &View, charter: Entry) -> String {
    any_of(view, view.ledger().trustees_of(charter), view.ledger().quorum_of(charter))
}

/// [`deciders`], for a charter that is yet to be written.
pub(crate) fn any_of(view: &View, trustees: &[Key], quorum: u32) -> String {
    let names =
        list(&Vec::from_iter(trustees.iter().map(|&it| Person::of(view, it).plain())), "and");
    match trustees.len() {
        1 => format!("{names} alone"),
        all if all == quorum as usize => format!("{names} together"),
        _ => format!("any {quorum} of {names}"),
    }
}

pub(crate) fn weakness(trustees: usize, quorum: usize) -> Option<&'static str> {
    if trustees == 1 {
        Some(
            "A sole trustee owns the dossier for ever, even once replaced, and so does whoever takes \
             their laptop. Three or five trustees are safer.",
        )
    } else if quorum == trustees {
        Some(
            "Under this charter every trustee must agree, so none can be voted out, and one lost \
             key stops all votes for ever. A majority of three or five trustees is safer.",
        )
    } else {
        None
    }
}

/// The first few of some grants and revocations, and how many more there are.
pub(crate) fn motions_in_words(view: &View, motions: &[Entry]) -> Vec<String> {
    let first = motions.iter().take(LISTED).map(|&motion| motion_in_words(view, motion));
    let rest = motions.len().saturating_sub(LISTED);
    first.chain((rest > 0).then(|| format!("{rest} more"))).collect()
}

/// What a motion is, as a noun: "the removal of Ann".
pub(crate) fn motion_in_words(view: &View, motion: Entry) -> String {
    match view.ledger().get(motion).action {
        Action::Grant { who, role, .. } => {
            format!("the appointment of {} as {role}", Person::of(view, who).plain())
        }
        Action::Revoke { who, .. } => format!("the removal of {}", Person::of(view, who).plain()),
        _ => format!("the charter {:.12}", view.ledger().id(motion)),
    }
}
