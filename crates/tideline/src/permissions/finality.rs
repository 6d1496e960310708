//! Saying why a removal is not final, and whose step is missing.

use std::cell::OnceCell;

use tideline_core::{
    Ballot, Dispute, Key, Obstacle, Op, Permissions, Proposal, Role, View,
    rule::{Authority, Entry, Rank, Roster, Seat},
};

use super::{remedies::Remedies, replacement::replacement_in};
use crate::{Person, Removal, Standing, count, list};

/// How many proposals are examined for one that replaces a key. A hostile trustee can write any number.
const MOST_EXAMINED: usize = 10;
/// How many of someone's latest revocations are examined for those of a contest.
const MOST_CONTESTS_EXAMINED: usize = 64;

/// What to do about a danger that too few trustees are left to end.
pub(super) const WAY_OUT: &str = "No vote of those who remain can end this. Move the work to a new dossier, with `tideline move`.";

/// Whether the trustees who are members are no quorum, and none of them has a side to take in a
/// dispute, which could bring another back.
pub(crate) fn is_deadlocked(view: &View) -> bool {
    let roster = view.roster();
    let sitting = || roster.trustees().iter().copied().filter(|&it| roster.role(it).is_some());
    let is_open = |it: &Dispute| sitting().any(|who| side_with_trustee(view, who, it).is_some());
    sitting().count() < roster.quorum() as usize && !view.disputes().iter().any(is_open)
}

/// Whether `who` can undo their removal. Someone who has never had a seat that passed cannot.
pub(crate) fn removal(view: &View, who: Key) -> Option<Removal> {
    let Permissions { roster, applied_roster, .. } = view.permissions();
    match Standing::by(roster, applied_roster, who) {
        Some(Standing::Removed(removal)) => Some(removal),
        Some(Standing::Member(_)) => None,
        None => Some(Removal::Final),
    }
}

/// Whether `who` has an admin seat that is closed, and can revoke all the same.
pub(crate) fn can_strike_back(view: &View, who: Key) -> bool {
    lingering_rank(view, who).is_some()
}

/// Whether `who` has signed and voted for revocations that would restore them, if those were carried,
/// or that do all that another contest would.
pub(crate) fn has_contested(view: &View, who: Key) -> bool {
    let Permissions { ledger, roster, .. } = view.permissions();
    let motions = Vec::from_iter(backed_revocations(view, who));
    !motions.is_empty()
        && Roster::decide_with_quorum_for(ledger, &motions).role(who) > roster.role(who)
        || view.would_repeat_contest(who)
}

/// Whose votes are still needed for what `me` has signed against their remover, in sentences.
pub(crate) fn what_a_contest_awaits(view: &View, me: Key) -> String {
    let (roster, contest) = (view.roster(), "Your contest awaits the other trustees' votes.");
    let pending = backed_revocations(view, me).find(|&motion| !roster.is_carried(motion));
    let Some((revocation, in_force)) = pending.zip(roster.charter()) else { return contest.into() };
    // One that is backed only by a charter gets its votes there.
    let is_direct = roster.voters(revocation).any(|voter| voter == me);
    let (awaited, motion) = match view.latest_vote(me, in_force).filter(|_| !is_direct) {
        Some(charter) => ("The change of trustees that you voted for would undo it.", charter),
        None => (contest, revocation),
    };
    format!("{awaited} {}", progress(view, me, &view.ballot(in_force, Some(motion))))
}

/// The latest revocations that `who` has both signed and voted for, newest first.
fn backed_revocations(view: &View, who: Key) -> impl Iterator<Item = Entry> {
    let ledger = view.permissions().ledger;
    let signed = view.ledger().authored_by(who).iter().rev().copied();
    let latest = signed.filter(|&it| ledger.is_revocation(it)).take(MOST_CONTESTS_EXAMINED);
    latest.filter(move |&it| view.has_backed(who, it))
}

/// The admins who outrank every such seat of `who`, and so can close it for good.
pub(crate) fn seniors_of(view: &View, who: Key) -> Vec<Key> {
    let (ledger, roster) = (view.ledger(), view.roster());
    let Some(rank) = lingering_rank(view, who) else { return Vec::new() };
    let outranks = |seat: &Seat| seat.rank < rank && roster.can_revoke(ledger, seat);
    let admins = roster.members().filter(|&(_, role)| role == Role::Admin).map(|(admin, _)| admin);
    admins.filter(|&admin| admin != who && ledger.seats_of(admin).iter().any(outranks)).collect()
}

fn lingering_rank(view: &View, who: Key) -> Option<Rank> {
    let (ledger, roster) = (view.ledger(), view.roster());
    let lingers = |seat: &&Seat| roster.can_revoke(ledger, seat) && !roster.is_open(ledger, seat);
    ledger.seats_of(who).iter().filter(lingers).map(|seat| seat.rank).min()
}

/// What stands between someone's removal and its being final. For anyone else, there is nothing.
pub(crate) struct Finality {
    pub who: Key,
    pub obstacles: Vec<Obstacle>,
    /// If they are a trustee, the charter that would leave them out: the one that confirming their
    /// removal votes for, or else one that replaces their key. One that does more is no such step.
    /// For anyone else, the charter that upholds their removal, if only that can still carry it.
    pub proposal: Option<Proposal>,
}

impl Finality {
    pub fn of(view: &View, who: Key) -> Self {
        let obstacles = view.obstacles(who);
        let is_trustee = view.roster().trustees().contains(&who);
        let proposal = obstacles.iter().find_map(|obstacle| match *obstacle {
            Obstacle::SeatCanRevoke { .. } if is_trustee => None,
            Obstacle::SeatCanRevoke { proposal: Some(op), .. }
            | Obstacle::StillTrustee { proposal: Some(op), .. } => {
                view.proposals().into_iter().find(|it| it.op == op)
            }
            Obstacle::StillTrustee { .. } => {
                let voted = view.proposals().into_iter().filter(|it| !it.ballot.voted.is_empty());
                voted.take(MOST_EXAMINED).find(|it| replacement_in(view, it, who).is_some())
            }
            _ => None,
        });
        Self { who, obstacles, proposal }
    }

    /// Whether votes for this charter are among the missing steps.
    pub fn awaits(&self, charter: Op) -> bool {
        let is_repair = |obstacle: &Obstacle| matches!(obstacle, Obstacle::NeedsRepair { proposal, .. } if *proposal == Some(charter));
        self.proposal.as_ref().is_some_and(|it| it.op == charter)
            || self.obstacles.iter().any(is_repair)
    }

    /// What must still happen, in sentences for `me` to read.
    pub fn missing_steps(&self, view: &View, me: Key) -> Vec<String> {
        let steps = self.obstacles.iter().filter_map(|obstacle| self.in_words(view, me, obstacle));
        let is_said = self.obstacles.iter().any(|it| matches!(it, Obstacle::BeyondRepair { .. }));
        let way_out = (!is_said && self.is_out_of_reach(view)).then(|| WAY_OUT.into());
        steps.chain(way_out).collect()
    }

    /// Whether nothing that members can sign would make the removal final, so that they should move.
    pub fn is_out_of_reach(&self, view: &View) -> bool {
        let is_short = |ballot: &Ballot| ballot.awaited.len() < ballot.needed as usize;
        let is_trustee = view.roster().trustees().contains(&self.who);
        let is_stalled = |obstacle: &Obstacle| match obstacle {
            Obstacle::BeyondRepair { .. } => true,
            Obstacle::StillTrustee { ballot, .. } => {
                is_short(self.proposal.as_ref().map_or(ballot, |it| &it.ballot))
                    && is_deadlocked(view)
            }
            Obstacle::SeatCanRevoke { seniors, ballot, .. } => {
                !is_trustee && seniors.is_empty() && is_short(ballot) && is_deadlocked(view)
            }
            Obstacle::NeedsRepair { .. } | Obstacle::AdoptionUnseen { .. } => false,
        };
        self.obstacles.iter().any(is_stalled)
    }

    fn in_words(&self, view: &View, me: Key, obstacle: &Obstacle) -> Option<String> {
        let person = Person::of(view, self.who).plain();
        let progress = |ballot| progress(view, me, ballot);
        Some(match obstacle {
            // The charter that leaves a trustee out closes their seat too.
            Obstacle::SeatCanRevoke { .. } if view.roster().trustees().contains(&self.who) => {
                return None;
            }
            Obstacle::SeatCanRevoke { seniors, ballot, .. } if seniors.is_empty() => format!(
                "The removal of {person} becomes final once the trustees confirm it. {}",
                progress(ballot)
            ),
            Obstacle::SeatCanRevoke { seniors, .. } if is_deadlocked(view) => format!(
                "The removal of {person} becomes final once a more senior admin confirms it: {}.",
                people(view, me, seniors, "or"),
            ),
            Obstacle::SeatCanRevoke { seniors, ballot, .. } => format!(
                "The removal of {person} becomes final once a more senior admin confirms it: {}. \
                 The trustees can do so too. {}",
                people(view, me, seniors, "or"),
                progress(ballot)
            ),
            Obstacle::StillTrustee { ballot, .. } => format!(
                "{person} is still a trustee, until the others vote to leave them out. {}",
                progress(self.proposal.as_ref().map_or(ballot, |it| &it.ballot))
            ),
            Obstacle::AdoptionUnseen { charter, awaited } => format!(
                "The removal of {person} rests on a change of trustees that is not yet known to have \
                 reached {}. {}",
                people(view, me, awaited, "and"),
                ways_to_acknowledge(view, me, *charter, awaited)
            ),
            Obstacle::NeedsRepair { ballot, .. } => format!(
                "The removal of {person} rests on a change of trustees that a former trustee could \
                 still undo. The trustees of that time must vote to repair it. {}",
                progress(ballot)
            ),
            Obstacle::BeyondRepair { .. } => format!(
                "The removal of {person} can never be final: too few trustees of their time are \
                 still members to outvote the rest. Move the work to a new dossier, with `tideline move`."
            ),
        })
    }
}

/// A voter's peer says by itself that it has seen a charter adopted. Any other trustee must be asked.
fn ways_to_acknowledge(view: &View, me: Key, charter: Op, awaited: &[Key]) -> String {
    let charter = view.graph().entry_of(charter);
    let voters = Vec::from_iter(charter.into_iter().flat_map(|it| view.roster().voters(it)));
    let (voted, others): (Vec<Key>, Vec<Key>) = awaited.iter().partition(|it| voters.contains(it));
    match (voted.is_empty(), others.is_empty()) {
        (_, true) => "They need only sync.".into(),
        (true, false) => "Confirming the removal shows that it has.".into(),
        (false, false) => format!(
            "Those who voted need only sync, and {} can confirm the removal.",
            people(view, me, &others, "or")
        ),
    }
}

/// The motion by which `me` would side with the trustee in a dispute, unless `me` has taken a side.
pub(crate) fn side_with_trustee(view: &View, me: Key, dispute: &Dispute) -> Option<Op> {
    let has_voted = |motion: Op| {
        let entry = view.graph().entry_of(motion);
        entry.is_some_and(|entry| view.has_backed(me, entry))
    };
    let has_a_side = me == dispute.opponent
        || dispute.motions.iter().copied().chain([dispute.removal]).any(has_voted);
    let mut motions = dispute.motions.iter().copied();
    motions.find(|&motion| !has_a_side && Remedies { view, me }.vote(motion).is_some())
}

/// How far a charter has got, unless it is adopted or can no longer be.
pub(crate) fn progress_of(view: &View, me: Key, charter: Op) -> Option<String> {
    let proposal = view.proposals().into_iter().find(|it| it.op == charter)?;
    Some(format!(
        "The trustees do not change until enough of them agree. {}",
        progress(view, me, &proposal.ballot)
    ))
}

/// How far a grant or revocation that has the vote of `me` is from being carried, unless it is.
pub(crate) fn votes_missing_for(view: &View, me: Key, motion: Entry) -> Option<String> {
    let ballot = view.ballot(view.roster().charter()?, Some(motion));
    let is_pending = ballot.voted.contains(&me) && !view.roster().is_carried(motion);
    is_pending
        .then(|| format!("The trustees have yet to carry this. {}", progress(view, me, &ballot)))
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
pub(crate) fn people(view: &View, me: Key, keys: &[Key], conjunction: &str) -> String {
    let you = keys.contains(&me).then(|| "you".to_owned());
    let others = keys.iter().filter(|&&key| key != me).map(|&key| Person::of(view, key).plain());
    list(&Vec::from_iter(you.into_iter().chain(others)), conjunction)
}

/// Says of each person whether their removal, though final, would fall if a senior removed its author
/// without keeping it, or if the trustees carried a motion that some have voted for already.
pub(crate) fn may_lapse<'a>(view: &'a View) -> impl Fn(Key) -> bool + 'a {
    let Permissions { ledger, roster, .. } = view.permissions();
    let seats = roster.people().flat_map(|(who, _)| ledger.seats_of(who));
    let first = seats.filter(|seat| roster.can_revoke(ledger, seat)).map(|seat| seat.rank).min();
    let rank = |revocation| match roster.authority(revocation)? {
        Authority::Seat { rank, .. } => Some(rank),
        _ => None,
    };
    let after_votes = OnceCell::new();
    move |who| {
        let has_only_juniors_against_it = |seat| {
            let best = roster.behind_closure(ledger, seat).into_iter().map(rank).min().flatten();
            first.is_some() && best > first
        };
        let is_restored = |it: &Roster| it.role(who).is_some();
        // Which of two concurrent seats came last differs between laptops, so each is tried.
        let grants = ledger.seats_of(who).iter().rev().take(MOST_EXAMINED).map(|it| it.grant);
        let latest =
            || ledger.heads(grants.clone()).into_iter().filter_map(|it| ledger.seat(who, it));
        removal(view, who) == Some(Removal::Final)
            && (latest().any(has_only_juniors_against_it)
                || after_votes.get_or_init(|| rosters_after_votes(view)).iter().any(is_restored))
    }
}

/// What the rule would say if a motion that has some votes got the rest, for each of the latest such motions.
fn rosters_after_votes(view: &View) -> Vec<Roster> {
    let Permissions { ledger, roster, .. } = view.permissions();
    let proposals = view.proposals().into_iter().filter_map(|it| view.graph().entry_of(it.op));
    let is_pending = |&it: &Entry| ledger.is_revocation(it) && !roster.is_carried(it);
    let mut revocations = Vec::from_iter(ledger.endorsed().filter(is_pending));
    revocations.sort_by_key(|&it| ledger.id(it));
    let motions = proposals.chain(revocations).filter(|&it| roster.voters(it).next().is_some());
    motions.take(MOST_EXAMINED).map(|it| Roster::decide_with_quorum_for(ledger, &[it])).collect()
}
