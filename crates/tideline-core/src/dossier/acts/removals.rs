//! Giving a role, and removing someone. Either also settles a notice whose content never comes.

use std::collections::BTreeSet;

use super::{Act, ActError, Moment};
use crate::{
    Deed, Key, Log, Op, Permissions, Preview, Role, View,
    graph::{BranchId, Cut},
    limits,
    rule::{Entry, Seat, Standing},
};

impl View<'_> {
    /// Gives `who` exactly this role. To lower one is to revoke, then grant.
    ///
    /// A grant does not link a revocation that is a notice, or that stands only by one, so it waives
    /// it. That may never stand in the applied roster, so a fresh revocation closes the old seats first.
    pub fn plan_grant(&self, by: Key, who: Key, role: Role) -> Result<Act, ActError> {
        if !(role == Role::Admin && self.may_appoint_for_quorum(by)) {
            self.require(by, Role::Admin)?;
        }
        let Permissions { ledger, roster, applied_roster, .. } = self.permissions();
        let demotes = roster.role(who).max(applied_roster.role(who)) > Some(role);
        if demotes && by == who {
            return Err(ActError::SelfDemotion);
        }
        let is_waived = |&&it: &&Entry| roster.stands(it) && !applied_roster.stands(it);
        let waived = ledger.revocations_of(who).iter().filter(is_waived).take(limits::LINKS);
        let mut waived = BTreeSet::from_iter(waived.map(|&revocation| ledger.id(revocation)));
        let mut deeds = Vec::new();
        if demotes || by != who && !waived.is_empty() {
            let mut keep = self.kept_by_removal(who, None);
            self.keep_no_more_than_notices(who, Some(role), &mut keep);
            deeds.push(self.revocation(who, &keep));
        } else if waived.is_empty() && self.would_not_vouch(by, who, role) {
            // Only a second grant tells a readmission from a demotion.
            deeds.push(Deed::Grant(who, role));
        }
        waived.extend(self.announced_crossings(who).take(limits::LINKS - waived.len()));
        deeds.push(match waived.is_empty() {
            true => Deed::Grant(who, role),
            false => Deed::WaivingGrant(who, role, waived),
        });
        Ok(deeds.into())
    }

    /// Removes `who`, keeping all that is here of theirs; or if they are already removed, what still
    /// counts or stands. With `since`, only what came before that operation stays. If it repeats a
    /// removal that is only a notice, it keeps no more than that would.
    pub fn plan_removal(&self, by: Key, who: Key, since: Option<Op>) -> Result<Act, ActError> {
        self.plan_removal_from(by, who, since.map(Moment::from).as_ref())
    }

    /// As [`View::plan_removal`], for a moment around which the user has put some acts in order.
    pub fn plan_removal_from(
        &self,
        by: Key,
        who: Key,
        since: Option<&Moment>,
    ) -> Result<Act, ActError> {
        self.require(by, Role::Admin)?;
        if !self.permissions().ledger.names(who) {
            return Err(ActError::Stranger);
        }
        let mut keep = self.kept_by_removal(who, since);
        self.keep_no_more_than_notices(who, None, &mut keep);
        Ok(vec![self.revocation(who, &keep)].into())
    }

    /// A revocation of `who` that stands, closes all their seats, and keeps no more than one with
    /// `since` would. Of several, it is the one with most votes, so that trustees agree on it.
    pub fn removal_since(&self, who: Key, since: &Moment) -> Option<Op> {
        let (graph, ledger, roster) = (self.graph(), self.ledger(), self.roster());
        let allowed = self.before_moment(since);
        let mut standing =
            self.doubtful_revocations(who).into_iter().filter(|&it| roster.stands(it));
        let is_narrow = |&revocation: &Entry| {
            self.passed_seats(who).all(|seat| ledger.closes(revocation, seat))
                && allowed.covers(&self.keep_of(revocation, who))
        };
        standing.find(is_narrow).map(|revocation| graph.op_of(revocation))
    }

    /// Whether the `outcome` of an act of `by` leaves out all the work of `who` that did not come before
    /// `since`. What the trustees carry is apart, and so is what `who` can do only by a contest.
    pub fn excludes_all_since(&self, by: Key, who: Key, since: &Moment, outcome: &Preview) -> bool {
        let (graph, ledger, allowed) = (self.graph(), self.ledger(), self.before_moment(since));
        let are_excluded = |&branch: &BranchId| {
            let excluded = outcome.excluded.iter().filter(|it| it.0 == branch);
            let excluded = Vec::from_iter(excluded.map(|it| &it.1));
            self.counted(branch).all(|seqs| {
                let first = seqs.start.max(allowed.seqs(graph, branch).end);
                first >= seqs.end || excluded.iter().any(|seqs| seqs.contains(&first))
            })
        };
        let appointment = self.best_revoking_seat(by).map(|seat| seat.grant);
        let stays = |&entry: &Entry| {
            !allowed.contains(graph, graph.op_of(entry))
                && appointment.is_some_and(|it| it == entry || ledger.in_past(entry, it))
                && ledger.get(entry).who().is_some()
                && outcome.applied_roster.stands(entry)
                && !outcome.applied_roster.is_carried(entry)
        };
        graph.branches_of(who, Log::Edits).iter().all(are_excluded)
            && !ledger.authored_by(who).iter().any(stays)
    }

    /// All that came before an operation. An edit, a vote, a charter, a second revocation or a motion to
    /// restore a trustee does not say all that its author had seen, so for those it goes by the order of
    /// arrival here. So it does for the backlog of their own that the author of a grant or revocation
    /// may have left out, and for the appointments that link it.
    pub(super) fn version_before(&self, since: Op) -> Cut {
        let graph = self.graph();
        let (earlier, author) = (graph.before(since), graph.author(since));
        match graph.entry_of(since) {
            None => return self.without_overtaking_deeds(since, earlier),
            Some(entry) if self.may_link_less(entry) => return earlier,
            Some(_) => {}
        }
        let mut past = graph.past(since);
        if graph.is_heavy_backlog(author, &past, &earlier) {
            let logs = [Log::Edits, Log::Permissions].into_iter();
            let own = logs.flat_map(|log| graph.branches_of(author, log));
            past.merge(&graph.cut_of(own.filter_map(|&branch| earlier.last(graph, branch))));
        }
        past
    }

    /// What arrived `earlier` than an edit, less the permission operations that its author may have signed
    /// after it. Those can leave the edit out of their past, and overtake it. But an honest edit links
    /// all that came before it, so the only others to stay are those of another copy of the same key.
    fn without_overtaking_deeds(&self, edit: Op, mut earlier: Cut) -> Cut {
        let graph = self.graph();
        let (author, own_line) = (graph.author(edit), graph.cut_of([edit]));
        let forks = graph.branches_of(author, Log::Edits).iter();
        let mut kept = graph.history(forks.filter_map(|&it| earlier.last(graph, it)).chain([edit]));
        let is_forked_edit = |&op: &Op| {
            graph.author(op) == author
                && graph.entry_of(op).is_none()
                && !own_line.contains(graph, op)
        };
        let mut elsewhere = BTreeSet::new();
        for op in self.ledger().authored_by(author).iter().map(|&entry| graph.op_of(entry)) {
            let follows_one = graph.prev(op).is_some_and(|prev| elsewhere.contains(&prev));
            if op < edit && (follows_one || graph.piece(op).after().iter().any(is_forked_edit)) {
                elsewhere.insert(op);
            }
        }
        kept.merge(&graph.cut_of(elsewhere));
        kept.merge(&self.fully_linked_deeds_before(edit, &kept));
        earlier.intersect_on(graph.branches_of(author, Log::Permissions), &kept);
        earlier
    }

    /// The permission operations by an edit's author that arrived before it, and had no cause to leave
    /// out any edit of theirs. Whichever copy of the key signed them had not seen this one.
    /// Those in `known` are not examined.
    fn fully_linked_deeds_before(&self, edit: Op, known: &Cut) -> Cut {
        let (graph, author) = (self.graph(), self.graph().author(edit));
        let work = self.work_of(author);
        let entries = self.ledger().authored_by(author).iter();
        let deeds = entries.filter(|&&it| !self.may_link_less(it)).map(|&it| graph.op_of(it));
        let links_all = |op| !graph.is_heavy_backlog(author, &graph.past(op), &work);
        graph.cut_of(deeds.filter(|&op| op < edit && !known.contains(graph, op) && links_all(op)))
    }

    /// Whether a permission operation is of a kind that may not link all that its author had seen.
    fn may_link_less(&self, entry: Entry) -> bool {
        self.ledger().may_be_discreet(entry) || self.ledger().may_have_restored_a_trustee(entry)
    }

    fn kept_by_removal(&self, who: Key, since: Option<&Moment>) -> Cut {
        let mut keep = match self.roster().standing(who) {
            Some(Standing::Member(_)) => self.work_of(who),
            _ => self.standing_work_of(who),
        };
        if let Some(since) = since {
            keep.intersect(&self.before_moment(since));
        }
        keep
    }

    /// See [`Roster::behind_closure`](crate::rule::Roster::behind_closure).
    pub fn behind_closure(&self, seat: &Seat) -> Vec<Entry> {
        self.roster().behind_closure(self.ledger(), seat)
    }

    pub(super) fn passed_seats(&self, who: Key) -> impl Iterator<Item = &Seat> {
        self.ledger().seats_of(who).iter().filter(|seat| self.roster().passed(seat.grant))
    }

    /// The endorsements of a motion that have any effect, each with its author.
    pub(super) fn endorsers(&self, motion: Entry) -> impl Iterator<Item = (Key, Entry)> {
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
}
