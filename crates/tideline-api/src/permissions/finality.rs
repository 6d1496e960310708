//! Saying why a removal is not final, and whose step is missing.

use tideline_core::{Ballot, Key, Obstacle, Op, Proposal, View, rule::Standing};

use super::replacement::replacement_in;
use crate::{Person, Removal, count, list};

/// Whether `who` can undo their removal. Someone who has never had a seat that passed cannot.
pub(crate) fn removal(view: &View, who: Key) -> Option<Removal> {
    match view.roster().standing(who) {
        Some(Standing::Removed(removal)) => Some(removal.into()),
        Some(Standing::Member(_)) => None,
        None => Some(Removal::Final),
    }
}

/// Whether `who` has an admin seat that is closed, and can revoke all the same.
pub(crate) fn can_strike_back(view: &View, who: Key) -> bool {
    let (ledger, roster) = (view.ledger(), view.roster());
    let mut seats = ledger.seats_of(who).iter();
    seats.any(|seat| roster.can_revoke(ledger, seat) && !roster.is_open(ledger, seat))
}

/// What must still happen for the removal of `who` to be final, in sentences for `me` to read.
pub(crate) fn missing_steps(view: &View, me: Key, who: Key) -> Vec<String> {
    let (person, obstacles) = (Person::of(view, who), view.obstacles(who));
    let is_trustee = view.roster().trustees().contains(&who);
    let in_words = |obstacle: &Obstacle| match obstacle {
        // The charter that leaves a trustee out closes their seat too.
        Obstacle::SeatCanRevoke { .. } if is_trustee => None,
        Obstacle::SeatCanRevoke { seniors, ballot } => {
            let seniors = (!seniors.is_empty()).then(|| {
                format!(
                    "a more senior admin confirms it: {}. Or else once ",
                    people(view, me, seniors, "or")
                )
            });
            let (seniors, progress) = (seniors.unwrap_or_default(), progress(view, me, ballot));
            Some(format!(
                "The removal of {person} is final once {seniors}the trustees confirm it. {progress}"
            ))
        }
        Obstacle::StillTrustee { ballot, .. } => {
            let proposal = proposal_without(view, who);
            let progress = progress(view, me, proposal.as_ref().map_or(ballot, |it| &it.ballot));
            Some(format!(
                "{person} is still a trustee, until a new charter leaves them out. {progress}"
            ))
        }
        Obstacle::AdoptionUnseen { charter, awaited } => Some(format!(
            "A charter has left {person} out, but is not yet known to have reached {}.{}",
            people(view, me, awaited, "and"),
            ways_to_acknowledge(view, me, *charter, awaited)
        )),
        Obstacle::NeedsRepair { ballot, .. } => Some(format!(
            "{person} and other former trustees could still undo a charter together, until the line \
             of charters is repaired. {}",
            progress(view, me, ballot)
        )),
        Obstacle::BeyondRepair { .. } => Some(format!(
            "The removal of {person} can never be final: too few trustees of their time are still \
             members to outvote the rest. Move the work to a new dossier."
        )),
    };
    obstacles.iter().filter_map(in_words).collect()
}

/// A voter's peer says by itself that it has seen a charter adopted. Any other trustee must be asked.
fn ways_to_acknowledge(view: &View, me: Key, charter: Op, awaited: &[Key]) -> String {
    let charter = view.graph().entry_of(charter);
    let voters = Vec::from_iter(charter.into_iter().flat_map(|it| view.roster().voters(it)));
    let (voted, others): (Vec<Key>, Vec<Key>) = awaited.iter().partition(|it| voters.contains(it));
    match (voted.is_empty(), others.is_empty()) {
        (_, true) => " They need only sync.".into(),
        (true, false) => " Confirming the removal shows that it has.".into(),
        (false, false) => format!(
            " Those who voted need only sync, and {} can confirm the removal.",
            people(view, me, &others, "or")
        ),
    }
}

/// The charter that would leave out the trustee `who`: the one that confirming their removal votes
/// for, or else one that replaces their key. One that does more is no step toward their removal.
pub(crate) fn proposal_without(view: &View, who: Key) -> Option<Proposal> {
    let dismissal = view.obstacles(who).into_iter().find_map(|obstacle| match obstacle {
        Obstacle::StillTrustee { proposal, .. } => Some(proposal),
        _ => None,
    })?;
    let is_meant = |it: &Proposal| match dismissal {
        Some(op) => op == it.op,
        None => !it.ballot.voted.is_empty() && replacement_in(view, it, who).is_some(),
    };
    view.proposals().into_iter().find(is_meant)
}

/// The charters whose votes the [missing steps](missing_steps) of a removal already ask for.
pub(crate) fn charters_about(view: &View, who: Key) -> impl Iterator<Item = Op> + use<> {
    let repairs = view.obstacles(who).into_iter().filter_map(|obstacle| match obstacle {
        Obstacle::NeedsRepair { proposal, .. } => proposal,
        _ => None,
    });
    repairs.chain(proposal_without(view, who).map(|it| it.op))
}

/// How far a charter has got, unless it is adopted or can no longer be.
pub(crate) fn progress_of(view: &View, me: Key, charter: Op) -> Option<String> {
    let proposal = view.proposals().into_iter().find(|it| it.op == charter)?;
    Some(format!("The charter is not yet adopted. {}", progress(view, me, &proposal.ballot)))
}

/// Who has voted, and who has yet to.
pub(crate) fn progress(view: &View, me: Key, Ballot { voted, awaited, needed }: &Ballot) -> String {
    let so_far = match voted.as_slice() {
        [] => format!("That needs {}", count(*needed, "vote")),
        [only] if *only == me => format!("It has your vote, and needs {needed} more"),
        _ => format!("It is backed by {}, and needs {needed} more", people(view, me, voted, "and")),
    };
    match awaited.len().cmp(&(*needed as usize)) {
        std::cmp::Ordering::Less => format!("{so_far}, but too few trustees are still members."),
        std::cmp::Ordering::Equal => {
            format!("{so_far}, from {}.", people(view, me, awaited, "and"))
        }
        std::cmp::Ordering::Greater => {
            format!("{so_far}, from {}.", people(view, me, awaited, "or"))
        }
    }
}

/// Some people, with the reader first.
fn people(view: &View, me: Key, keys: &[Key], conjunction: &str) -> String {
    let you = keys.contains(&me).then(|| "you".to_owned());
    let others =
        keys.iter().filter(|&&key| key != me).map(|&key| Person::of(view, key).to_string());
    list(&Vec::from_iter(you.into_iter().chain(others)), conjunction)
}
