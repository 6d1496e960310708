//! From what a person means to the operations that do it: "A person's act" in `docs/RULE.md`.
//! These only plan. [`Batch::preview`](super::Batch::preview) shows what a plan would change.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{Deed, Obstacle, View};
use crate::{
    Key, Log, Op, Refusal, Role,
    graph::{Cut, Effect},
    rule::{Entry, Removal, Seat, Standing},
};

/// How many revocations of one person are examined for confirming, since each takes a walk of its
/// past. If none of those will do, a fresh revocation does as well.
const MOST_CONSIDERED: usize = 16;

/// The permission operations that carry out one intention.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Act {
    /// In order. Never empty.
    pub deeds: Vec<Deed>,
    /// Whether the signer, a trustee, also votes for each revocation and charter among them.
    pub endorses: bool,
}

impl Act {
    /// Has `sign` make each operation of the act in turn. A charter also upholds the revocations made
    /// before it. Returns the charter if there is one, and otherwise the first operation.
    pub(super) fn perform(
        &self,
        mut sign: impl FnMut(&Deed) -> Result<Op, Refusal>,
    ) -> Result<Option<Op>, Refusal> {
        let (mut principal, mut revocations) = (None, Vec::new());
        for mut deed in self.deeds.iter().cloned() {
            if let Deed::Charter { upholds, .. } = &mut deed {
                upholds.append(&mut revocations);
                principal = None;
            }
            let op = sign(&deed)?;
            principal.get_or_insert(op);
            if matches!(deed, Deed::Revoke(..)) {
                revocations.push(op);
            }
            if self.endorses && matches!(deed, Deed::Revoke(..) | Deed::Charter { .. }) {
                sign(&Deed::Endorse(op))?;
            }
        }
        Ok(principal)
    }
}

impl From<Vec<Deed>> for Act {
    fn from(deeds: Vec<Deed>) -> Self {
        Self { deeds, endorses: false }
    }
}

/// Why something that a person asked for would not work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ActError {
    /// Their role is too low, or they have none.
    #[error("this needs the role of {needed}, and you are {}", describe(*.standing))]
    NotAllowed {
        /// The least role that would do.
        needed: Role,
        /// What they are.
        standing: Option<Standing>,
    },
    /// A position is beyond the text.
    #[error("position {at} with {delete} to delete is beyond the document's {length} characters")]
    OutOfRange {
        /// The position.
        at: u32,
        /// How many characters were to go.
        delete: u32,
        /// How many there are.
        length: u32,
    },
    /// The person named has never had a seat.
    #[error("that person has never been in this dossier")]
    Stranger,
    /// Revoking oneself would exclude the grant that was to follow.
    #[error("only another admin can lower your role")]
    SelfDemotion,
    /// No revocation of that person is in doubt, or the signer has endorsed it already.
    #[error("there is no removal of that person for you to confirm")]
    NothingToConfirm,
    /// The signer has no seat that a revocation has closed and that can still revoke.
    #[error("you have no removal that can be contested")]
    NothingToContest,
    /// The signer is not a trustee of the charter under which the vote would be cast.
    #[error("you are not among the trustees who decide that")]
    NotTrustee,
    /// Someone proposed as a trustee is neither an admin, nor a member and a trustee already.
    #[error("{0:.8} is not an admin, so cannot become a trustee")]
    TrusteeNotAdmin(Key),
    /// The quorum is less than a majority of the trustees, or more than all.
    #[error("the quorum must be a majority of the trustees or more, and at most all of them")]
    BadQuorum,
    /// The charter would have no trustee.
    #[error("there must be at least one trustee")]
    NoTrusteeLeft,
    /// More is carried by votes than one charter can list.
    #[error("more motions are carried than one charter can uphold")]
    TooMuchToUphold,
    /// The charter neither follows the one in force nor is a repair.
    #[error(
        "that charter was written before the one in force, or follows one that was not adopted"
    )]
    StaleCharter,
    /// The signer has voted for a later charter that follows the same one.
    #[error("you have already voted for a later charter")]
    VotedForLater,
    /// The signer's vote is counted already.
    #[error("you have already voted for that, and it awaits the other trustees if it needs them")]
    AlreadyVoted,
    /// The operation is not a grant, a revocation or a charter, or is a charter that was to be upheld.
    #[error("that operation is not a motion")]
    NotAMotion,
    /// No earlier charter could get another successor, or none upholds the motion.
    #[error("the line of charters needs no repair")]
    NothingToRepair,
    /// Members are a quorum neither of the charter in doubt nor of any before it.
    #[error("too few of the former trustees are still members to repair the line of charters")]
    BeyondRepair,
}

fn describe(standing: Option<Standing>) -> &'static str {
    match standing {
        Some(Standing::Member(Role::Reader)) => "a reader",
        Some(Standing::Member(Role::Editor)) => "an editor",
        Some(Standing::Member(Role::Admin)) => "an admin",
        Some(Standing::Removed(_)) => "removed",
        None => "not a member",
    }
}

impl View<'_> {
    /// Fails unless `who` is a member with at least this role.
    pub fn require(&self, who: Key, needed: Role) -> Result<(), ActError> {
        if self.roster().role(who) >= Some(needed) {
            return Ok(());
        }
        Err(ActError::NotAllowed { needed, standing: self.roster().standing(who) })
    }

    /// Gives `who` exactly this role. To lower one is to revoke, then grant.
    pub fn plan_grant(&self, by: Key, who: Key, role: Role) -> Result<Act, ActError> {
        self.require(by, Role::Admin)?;
        let demotes = self.roster().role(who) > Some(role);
        if demotes && by == who {
            return Err(ActError::SelfDemotion);
        }
        let mut deeds = Vec::new();
        if demotes {
            deeds.push(self.revocation(who, &self.work_of(who)));
        }
        deeds.push(Deed::Grant(who, role));
        Ok(deeds.into())
    }

    /// Removes `who`, keeping all that is here of theirs; or if they are already removed, what still
    /// counts or stands. With `since`, only what came before that operation stays: what arrived here
    /// before an edit, or what is in the past of a permission operation.
    pub fn plan_removal(&self, by: Key, who: Key, since: Option<Op>) -> Result<Act, ActError> {
        self.require(by, Role::Admin)?;
        let mut keep = match self.roster().standing(who) {
            Some(Standing::Member(_)) => self.work_of(who),
            _ if self.ledger().seats_of(who).is_empty() => return Err(ActError::Stranger),
            _ => self.standing_work_of(who),
        };
        if let Some(since) = since {
            // An edit does not say which of other people's edits its author had seen.
            let graph = self.graph();
            let is_edit = graph.entry_of(since).is_none();
            keep.intersect(&if is_edit { graph.before(since) } else { graph.past(since) });
        }
        Ok(vec![self.revocation(who, &keep)].into())
    }

    /// Confirms the removal or demotion of `who`, or adopts one that lapsed. For a trustee, past or
    /// present, it takes whichever step is next: see [`View::obstacles`].
    pub fn plan_confirmation(&self, by: Key, who: Key) -> Result<Act, ActError> {
        let mut refusal = None;
        // What is said of the trustees comes last among the obstacles, and settles the most.
        for obstacle in self.obstacles(who).into_iter().rev() {
            let plan = match obstacle {
                Obstacle::BeyondRepair { .. } => Err(ActError::BeyondRepair),
                Obstacle::NeedsRepair { .. } => self.plan_repair(by),
                Obstacle::AdoptionUnseen { charter, awaited } if awaited.contains(&by) => {
                    Ok(vec![Deed::Endorse(charter)].into())
                }
                Obstacle::AdoptionUnseen { .. } => Err(ActError::NothingToConfirm),
                Obstacle::StillTrustee { .. } if self.roster().trustees().contains(&by) => {
                    self.plan_dismissal(by, who)
                }
                Obstacle::StillTrustee { .. } => Err(ActError::NotTrustee),
                Obstacle::SeatCanRevoke { .. } => self.plan_endorsement(by, who),
            };
            match plan {
                Ok(act) => return Ok(act),
                Err(error) => refusal = refusal.or(Some(error)),
            }
        }
        refusal.map_or_else(|| self.plan_endorsement(by, who), Err)
    }

    /// "Endorse the revocation. If that would not close the seat for good, or would exclude more than
    /// was shown, revoke afresh instead."
    fn plan_endorsement(&self, by: Key, who: Key) -> Result<Act, ActError> {
        // A trustee's vote counts whatever has become of them.
        let is_trustee = self.roster().trustees().contains(&by);
        if !is_trustee {
            self.require(by, Role::Admin)?;
        }
        let has_endorsed = |motion| match is_trustee {
            true => self.has_voted(by, motion),
            false => self.endorsers(motion).any(|(endorser, _)| endorser == by),
        };
        let is_member = self.roster().role(who).is_some();
        let doubtful = self.doubtful_revocations(who);
        let mut settling = self.settling_revocations(who);
        match settling.find(|&motion| is_trustee || self.endorsement_passes(by, motion)) {
            Some(motion) if has_endorsed(motion) => Err(ActError::NothingToConfirm),
            Some(motion) => Ok(vec![Deed::Endorse(self.graph().op_of(motion))].into()),
            None if self.roster().standing(who).is_none() => Err(ActError::Stranger),
            None if is_member && doubtful.is_empty() => Err(ActError::NothingToConfirm),
            None => {
                let mut deeds = vec![self.fresh_revocation(who)];
                let was_demoted = doubtful.iter().all(|&motion| self.roster().stands(motion));
                if was_demoted && let Some(role) = self.roster().role(who) {
                    deeds.push(Deed::Grant(who, role));
                }
                Ok(Act { deeds, endorses: is_trustee })
            }
        }
    }

    /// Contests the removal or demotion of `by`.
    pub fn plan_contest(&self, by: Key) -> Result<Act, ActError> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let is_trustee = self.roster().trustees().contains(&by);
        if roster.standing(by) == Some(Standing::Removed(Removal::Final)) {
            return Err(ActError::NothingToContest);
        }
        // By author, the revocations and endorsements that must fall for the seats to reopen.
        let mut unwanted = BTreeMap::<Key, BTreeSet<Entry>>::new();
        let seats =
            self.passed_seats(by).filter(|seat| is_trustee || roster.can_revoke(ledger, seat));
        for revocation in seats.flat_map(|seat| self.behind_closure(seat)) {
            unwanted.entry(ledger.get(revocation).author).or_default().insert(revocation);
            for (endorser, endorsement) in self.endorsers(revocation) {
                unwanted.entry(endorser).or_default().insert(endorsement);
            }
        }
        unwanted.remove(&by);
        let revoke = |(who, entries)| self.revocation(who, &self.work_without(who, &entries));
        let deeds = Vec::from_iter(unwanted.into_iter().map(revoke));
        if deeds.is_empty() {
            Err(ActError::NothingToContest)
        } else {
            Ok(Act { deeds, endorses: is_trustee })
        }
    }

    /// See [`Roster::behind_closure`](crate::rule::Roster::behind_closure).
    pub fn behind_closure(&self, seat: &Seat) -> Vec<Entry> {
        self.roster().behind_closure(self.ledger(), seat)
    }

    /// Revocations of `who` that are worth confirming, the likeliest first: those that close a seat
    /// which is open or can still revoke, or any seat of someone removed, and that an admin signed.
    pub fn doubtful_revocations(&self, who: Key) -> Vec<Entry> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let is_live = |seat: &&Seat| {
            roster.role(who).is_none()
                || roster.is_open(ledger, seat)
                || roster.can_revoke(ledger, seat)
        };
        let signer_rank = |motion: Entry| {
            let seats = ledger.seats_of(ledger.get(motion).author).iter();
            let held =
                seats.filter(|seat| seat.role == Role::Admin && ledger.in_past(seat.grant, motion));
            held.filter(|seat| roster.passed(seat.grant)).map(|seat| seat.rank).min()
        };
        let live = Vec::from_iter(self.passed_seats(who).filter(is_live));
        // A trustee whose grant lapsed is removed, though they have no seat to close.
        let is_removed = matches!(roster.standing(who), Some(Standing::Removed(_)));
        let mut doubtful = ledger.revocations_of(who).to_vec();
        doubtful.retain(|&motion| {
            self.holds(self.graph().op_of(motion))
                && (signer_rank(motion).is_some() || roster.is_carried(motion))
                && (live.is_empty() && is_removed
                    || live.iter().any(|it| ledger.closes(motion, it)))
        });
        doubtful.sort_by_cached_key(|&motion| {
            // Someone who revokes themselves chooses what stays, so their word counts least.
            let is_own = ledger.get(motion).author == who;
            let votes = roster.voters(motion).filter(|&voter| voter != who).count();
            (Reverse(votes), is_own, !roster.stands(motion), signer_rank(motion), ledger.id(motion))
        });
        doubtful
    }

    /// Whether an endorsement that `by` signed now would pass the motion: "The two sweeps".
    fn endorsement_passes(&self, by: Key, motion: Entry) -> bool {
        self.best_revoking_seat(by).is_some_and(|seat| self.ledger().in_past(seat.grant, motion))
    }

    /// The most senior of someone's seats that can still revoke.
    pub(super) fn best_revoking_seat(&self, who: Key) -> Option<&Seat> {
        let seats = self.ledger().seats_of(who).iter();
        seats.filter(|seat| self.roster().can_revoke(self.ledger(), seat)).min_by_key(|it| it.rank)
    }

    /// The revocations of `who` that would settle the matter if they were confirmed, the likeliest first.
    pub(super) fn settling_revocations(&self, who: Key) -> impl Iterator<Item = Entry> {
        let is_member = self.roster().role(who).is_some();
        let doubtful = self.doubtful_revocations(who).into_iter().take(MOST_CONSIDERED);
        doubtful.filter(move |&motion| self.would_settle(motion, who, is_member))
    }

    /// A revocation of `who` that keeps what now counts or stands.
    pub(super) fn fresh_revocation(&self, who: Key) -> Deed {
        self.revocation(who, &self.standing_work_of(who))
    }

    /// Whether a revocation, once confirmed, closes what it should for good and excludes no more
    /// than it was seen to.
    fn would_settle(&self, motion: Entry, who: Key, is_member: bool) -> bool {
        let (graph, ledger, roster) = (self.graph(), self.ledger(), self.roster());
        let stands = roster.stands(motion);
        // A demotion leaves the new seat open on purpose.
        let mut to_close = self
            .passed_seats(who)
            .filter(|seat| !(is_member && stands && roster.is_open(ledger, seat)));
        // A carried revocation keeps only its `keep`, and no longer the past of an appointment.
        let keeps_enough = || {
            let Effect::Permission { kept_edits, .. } = graph.piece(graph.op_of(motion)).effect()
            else {
                return false;
            };
            let entries =
                ledger.authored_by(who).iter().filter(|&&entry| ledger.keep_reaches(motion, entry));
            let kept = kept_edits.iter().copied().chain(entries.map(|&entry| graph.op_of(entry)));
            let mut shown = self.standing_work_of(who);
            // One that lapsed has never been seen to exclude anything, however old its past.
            if stands {
                shown.intersect(&graph.past(graph.op_of(motion)));
            }
            graph.cut_of(kept.chain([graph.op_of(Entry::CREATE)])).covers(&shown)
        };
        to_close.all(|seat| ledger.closes(motion, seat)) && (is_member || keeps_enough())
    }

    fn passed_seats(&self, who: Key) -> impl Iterator<Item = &Seat> {
        self.ledger().seats_of(who).iter().filter(|seat| self.roster().passed(seat.grant))
    }

    /// The endorsements of a motion that have any effect, each with its author.
    fn endorsers(&self, motion: Entry) -> impl Iterator<Item = (Key, Entry)> {
        let ledger = self.ledger();
        ledger
            .endorsements_of(motion)
            .iter()
            .copied()
            .filter(|&entry| self.holds(self.graph().op_of(entry)))
            .map(|entry| (ledger.get(entry).author, entry))
            .filter(|(author, entry)| {
                self.roster().passed(*entry) || self.roster().trustees().contains(author)
            })
    }

    fn last_ops(&self, who: Key, log: Log) -> impl Iterator<Item = Op> {
        let graph = self.graph();
        graph
            .branches_of(who, log)
            .iter()
            .filter_map(|&branch| Some(graph.branch(branch).op_at(self.seqs(branch).last()?)))
    }

    /// All that this version holds of someone's two logs.
    fn work_of(&self, who: Key) -> Cut {
        self.graph()
            .cut_of(self.last_ops(who, Log::Edits).chain(self.last_ops(who, Log::Permissions)))
    }

    /// Their work, but for these permission operations and those that follow them by `prev`.
    fn work_without(&self, who: Key, unwanted: &BTreeSet<Entry>) -> Cut {
        let (graph, ledger) = (self.graph(), self.ledger());
        let mut dropped = unwanted.clone();
        let is_wanted = |&&entry: &&Entry| {
            let is_dropped = ledger.prev_chain(entry).take(2).any(|it| dropped.contains(&it));
            dropped.extend(is_dropped.then_some(entry));
            !is_dropped
        };
        let wanted =
            ledger.authored_by(who).iter().filter(is_wanted).map(|&entry| graph.op_of(entry));
        graph.cut_of(wanted.filter(|&op| self.holds(op)).chain(self.last_ops(who, Log::Edits)))
    }

    /// Their work up to the last of it that counts or stands.
    fn standing_work_of(&self, who: Key) -> Cut {
        let graph = self.graph();
        let last_counted =
            |&branch| Some(graph.branch(branch).op_at(self.counted(branch).next_back()?.end - 1));
        let edits = graph.branches_of(who, Log::Edits).iter().filter_map(last_counted);
        let standing =
            self.ledger().authored_by(who).iter().filter(|&&entry| self.roster().stands(entry));
        graph.cut_of(edits.chain(standing.map(|&entry| graph.op_of(entry))))
    }

    fn revocation(&self, who: Key, keep: &Cut) -> Deed {
        Deed::Revoke(who, self.graph().fair_share(keep.tips(self.graph())))
    }
}
