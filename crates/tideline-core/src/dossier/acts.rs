//! From what a person means to the operations that do it: "A person's act" in `docs/RULE.md`.
//! These only plan. [`Batch::preview`](super::Batch::preview) shows what a plan would change.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{Deed, View};
use crate::{
    Key, Log, Op, Role,
    graph::{Cut, Effect},
    limits,
    rule::{Entry, Removal, Seat, Standing},
};

/// The permission operations that carry out one intention.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Act {
    /// In order. Never empty.
    pub deeds: Vec<Deed>,
    /// Whether the signer, a trustee, also endorses each revocation.
    pub endorse_revocations: bool,
}

impl From<Vec<Deed>> for Act {
    fn from(deeds: Vec<Deed>) -> Self {
        Self { deeds, endorse_revocations: false }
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
    /// counts or stands. With `since`, only what is in that operation's past stays, which it is not.
    pub fn plan_removal(&self, by: Key, who: Key, since: Option<Op>) -> Result<Act, ActError> {
        self.require(by, Role::Admin)?;
        let mut keep = match self.roster().standing(who) {
            Some(Standing::Member(_)) => self.work_of(who),
            _ if self.ledger().seats_of(who).is_empty() => return Err(ActError::Stranger),
            _ => self.standing_work_of(who),
        };
        if let Some(since) = since {
            keep.intersect(&self.graph().past(since));
        }
        Ok(vec![self.revocation(who, &keep)].into())
    }

    /// Confirms the removal or demotion of `who`, or adopts one that lapsed.
    pub fn plan_confirmation(&self, by: Key, who: Key) -> Result<Act, ActError> {
        // A trustee's vote counts whatever has become of them.
        let is_trustee = self.roster().trustees().contains(&by);
        if !is_trustee {
            self.require(by, Role::Admin)?;
        }
        let is_member = self.roster().role(who).is_some();
        let doubtful = self.doubtful_revocations(who);
        let motion = doubtful.iter().copied().find(|&motion| {
            (is_trustee || self.endorsement_passes(by, motion))
                && self.would_settle(motion, who, is_member)
        });
        match motion {
            Some(motion) if self.endorsers(motion).any(|(endorser, _)| endorser == by) => {
                Err(ActError::NothingToConfirm)
            }
            Some(motion) => Ok(vec![Deed::Endorse(self.graph().op_of(motion))].into()),
            None if self.roster().standing(who).is_none() => Err(ActError::Stranger),
            None if is_member && doubtful.is_empty() => Err(ActError::NothingToConfirm),
            None => {
                let mut deeds = vec![self.revocation(who, &self.standing_work_of(who))];
                let was_demoted = doubtful.iter().all(|&motion| self.roster().stands(motion));
                if was_demoted && let Some(role) = self.roster().role(who) {
                    deeds.push(Deed::Grant(who, role));
                }
                Ok(Act { deeds, endorse_revocations: is_trustee })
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
            Ok(Act { deeds, endorse_revocations: is_trustee })
        }
    }

    /// The revocations that close a seat, with those that made its grant fall, however far up the
    /// chain. There are none for a seat whose grant no admin ever stood behind.
    pub fn behind_closure(&self, seat: &Seat) -> Vec<Entry> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let mut revocations = Vec::new();
        let mut grant = seat.grant;
        while !roster.stands(grant) {
            let seats = ledger.seats_of(ledger.get(grant).author).iter();
            let held =
                seats.filter(|held| held.role == Role::Admin && ledger.in_past(held.grant, grant));
            // A seat that stood, if there is one: a grantor can mint any number that do not.
            let Some(held) = held.max_by_key(|held| (roster.stands(held.grant), held.rank)) else {
                return Vec::new();
            };
            revocations.extend(
                roster.closers(ledger, held).filter(|&closer| !roster.keeps(ledger, closer, grant)),
            );
            grant = held.grant;
        }
        revocations.extend(roster.closers(ledger, seat));
        revocations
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
        let mut doubtful = ledger.revocations_of(who).to_vec();
        doubtful.retain(|&motion| {
            self.holds(self.graph().op_of(motion))
                && signer_rank(motion).is_some()
                && self.passed_seats(who).filter(is_live).any(|seat| ledger.closes(motion, seat))
        });
        doubtful.sort_by_cached_key(|&motion| {
            let votes = self
                .endorsers(motion)
                .filter(|(endorser, _)| self.roster().trustees().contains(endorser));
            (Reverse(votes.count()), !roster.stands(motion), signer_rank(motion), ledger.id(motion))
        });
        doubtful
    }

    /// Whether an endorsement that `by` signed now would pass the motion: "The two sweeps".
    fn endorsement_passes(&self, by: Key, motion: Entry) -> bool {
        let best =
            self.passed_seats(by).filter(|seat| self.roster().can_revoke(self.ledger(), seat));
        best.min_by_key(|seat| seat.rank)
            .is_some_and(|seat| self.ledger().in_past(seat.grant, motion))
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
            .entries()
            .filter(move |&entry| ledger.motion(entry) == Some(motion))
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
        let is_wanted =
            |&&entry: &&Entry| !ledger.prev_chain(entry).any(|earlier| unwanted.contains(&earlier));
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
        // If a flood has left too many branches to name, the oldest hold the real work.
        let mut tips = keep.tips(self.graph());
        tips.truncate(limits::LINKS / 2);
        Deed::Revoke(who, tips)
    }
}
