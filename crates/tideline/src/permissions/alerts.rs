//! What someone should know about a dossier's permissions: "What it does not" in `docs/RULE.md`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{
    Dispute, Key, Obstacle, Op, Proposal, Reason, Role, View,
    rule::{Entry, Removal, Standing},
};
use utoipa::ToSchema;

use super::{
    cards::Card,
    charters::{any_of, latest_proposals, motion_in_words, motions_in_words},
    finality::{self, Finality},
    intention::Intention,
    next_step::NextStep,
    remedies::Remedies,
    voice::Voice,
};
use crate::{Person, list};

/// How many alerts of each kind are given. A removed admin can cause any number, with puppets.
pub(super) const LISTED: usize = 10;

/// Something that needs a person's attention.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Alert {
    /// What kind of thing.
    pub concern: Concern,
    /// Whom it is about.
    pub person: Person,
    /// What is the matter.
    pub message: String,
    /// What can be done, and by whom.
    pub hint: String,
    /// The step that this peer's own person can take, if there is one that would help.
    pub remedy: Option<Intention>,
    /// Whose step is next, if it is about a removal that is not final or a charter that awaits votes.
    pub step: Option<NextStep>,
    /// If it has no remedy yet because an earlier vote must be settled first, whom that vote is about.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub behind: Option<Person>,
    /// The same in plain words, with every step that this peer's own person can take.
    pub card: Card,
}

impl Alert {
    /// One with no step. It gets its card when a status lists it.
    pub(crate) fn new(concern: Concern, person: Person, message: String, hint: String) -> Self {
        let (remedy, step, behind, card) = Default::default();
        Self { concern, person, message, hint, remedy, step, behind, card }
    }
}

/// What an alert is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Concern {
    /// This peer's own person is removed.
    Removed,
    /// They will be, if the permission operations that are held are applied.
    RemovalExpected,
    /// A member is removed or demoted by a notice, which may never be applied.
    Suspended,
    /// Someone is let in or promoted by a notice, likewise.
    ServedOnNotice,
    /// This person was let back in by a grant that waives a revocation, which may yet arrive.
    Waived,
    /// It has arrived, and excludes work of theirs that is waiting to be restored.
    ExcludedUnderWaiver,
    /// A charter is adopted only by notices, likewise.
    LostCharter,
    /// A removed person can still overturn their removal.
    Contestable,
    /// A trustee was removed by someone whose removal they had voted for.
    Dispute,
    /// A removal fell with its author.
    Lapsed,
    /// A demotion did.
    LapsedDemotion,
    /// Someone is removed only because two demotions of them crossed.
    CrossedDemotions,
    /// Nobody is an admin any more.
    NoAdmin,
    /// A member has a closed admin seat that can still revoke.
    CanStillRevoke,
    /// The votes of removed trustees could carry a motion.
    VoteShort,
    /// A removed trustee cannot join this person's vote until they agree to show her its past.
    AwaitsShowing,
    /// A charter that someone wrote awaits this person's vote.
    Proposal,
    /// This person proposed a change of trustees, and another was adopted instead.
    Overtaken,
    /// A motion that was once carried is carried no more, though no charter dropped it by name.
    Dropped,
    /// Someone's work has used most of its daily quota here, or all of it.
    HeavyWriter,
    /// Some of this person's own work is beyond their daily quota, and is only on this computer.
    WorkWaiting,
    /// Some of someone's excluded work is more than colleagues keep, and is only on their computer.
    WorkLeftBehind,
    /// The disk has damaged part of an exhibit.
    DamagedExhibit,
    /// Backups from before this home was last sealed hold this person's key.
    EarlierBackups,
    /// A key that has been reported lost, or as a leaver's, is not out for good.
    StruckKey,
    /// A move from this dossier, or to it, is one that the members should not follow.
    DoubtfulMove,
    /// This dossier is given nothing of the one from which it claims to come, until the user says so.
    UntrustedMover,
    /// A member is sent nothing new, because their removal from the old dossier missed the move.
    Barred,
    /// A member is sent nothing new, because an admin has tried to remove them and missed this key.
    BarredKey,
    /// Something is withheld, because this laptop's copy of the old dossier may have lost a removal.
    DamagedOrigin,
    /// A removal or demotion missed the move, and has no effect here.
    MissedRemoval,
    /// Work that counts in the old dossier was not copied here.
    WorkCutShort,
    /// Work that was copied here no longer counts in the old dossier.
    WithdrawnWork,
}

/// Whether there are as many alerts of one kind as are ever listed.
pub(crate) fn fills_a_share(alerts: &[Alert]) -> bool {
    alerts.chunk_by(|one, next| one.concern == next.concern).any(|kind| kind.len() >= LISTED)
}

/// Works out the alerts for one reader.
pub(crate) struct Alerts<'a> {
    pub view: &'a View<'a>,
    pub me: Key,
}

impl Alerts<'_> {
    /// Where the reader stands. What makes their removal final may follow text that they may not
    /// read, and so be held only as a notice.
    pub fn standing(&self) -> Option<Standing> {
        let (applied, access) = (self.view.roster(), self.view.permissions().roster);
        let is_out = applied.role(self.me).max(access.role(self.me)).is_none();
        access.standing(self.me).filter(|_| is_out).or(applied.standing(self.me))
    }

    /// Whether the reader was let in only by grants that fell with their author's seat. The rule gives
    /// such a person no standing at all.
    fn has_lost_invitation(&self) -> bool {
        self.standing().is_none()
            && self.view.permissions().roster.standing(self.me).is_none()
            && self.view.ledger().names(self.me)
    }

    /// The alerts that follow from the applied roster.
    pub fn of_permissions(&self) -> Vec<Alert> {
        let (view, roster) = (self.view, self.view.roster());
        let disputes = view.disputes();
        let sides = disputes.iter().filter_map(|it| self.dispute(it)).take(LISTED);
        // A trustee who is removed still has a vote.
        if let Some(Standing::Removed(removal)) = self.standing() {
            let first = [self.removed(removal)].into_iter().chain(self.no_admin());
            return first.chain(sides).chain(self.ways_back()).collect();
        }
        if self.has_lost_invitation() {
            return vec![self.removed(Removal::Final)];
        }
        let members = || roster.members().map(|(who, _)| who);
        let contestable = roster.removed().filter(|&(_, it)| it == Removal::Contestable);
        let mut contestable = Vec::from_iter(contestable.map(|(who, _)| who));
        // Settling the most senior often settles those whom they appointed.
        contestable
            .sort_by_cached_key(|&who| view.ledger().seats_of(who).iter().map(|it| it.rank).min());
        let contestable =
            Vec::from_iter(contestable.iter().take(LISTED).map(|&who| Finality::of(view, who)));
        let lapsed = members().filter(|&who| who != self.me).filter_map(|who| self.lapsed(who));
        let lingering = members().filter(|&who| finality::can_strike_back(view, who));
        let mut proposals = latest_proposals(view);
        let is_explained = |charter| {
            contestable.iter().any(|it| it.awaits(charter))
                || disputes.iter().any(|it| it.motions.contains(&charter))
        };
        // Trustees who begin the same vote at once write twin charters. Asking for both would split it.
        let terms =
            |it: &Proposal| (it.follows, BTreeSet::from_iter(it.trustees.clone()), it.quorum);
        let asked = proposals.iter().filter(|it| is_explained(it.op));
        let asked = BTreeSet::from_iter(asked.map(terms));
        proposals.retain(|it| it.ballot.awaited.contains(&self.me) && !asked.contains(&terms(it)));
        proposals.retain(|it| !self.has_voted_for_better(it));

        let mut alerts = Vec::from_iter(self.no_admin().into_iter().chain(sides));
        alerts.extend(
            roster.removed().filter_map(|(who, _)| self.crossed_demotions(who)).take(LISTED),
        );
        alerts.extend(self.overtaken());
        alerts.extend(contestable.iter().map(|it| self.contestable(it)));
        alerts.extend(lapsed.take(LISTED));
        alerts.extend(lingering.take(LISTED).map(|who| self.can_still_revoke(who)));
        alerts.extend(within_reach_of_outsiders(view).take(LISTED).map(|who| self.vote_short(who)));
        alerts.extend(proposals.iter().take(LISTED).filter_map(|it| self.proposal(it)));
        alerts.extend(
            view.dropped_motions().into_iter().filter_map(|it| self.dropped(it)).take(LISTED),
        );
        self.offer_one_charter_at_a_time(&mut alerts);
        alerts.iter_mut().for_each(|alert| self.mention_drops(alert));
        alerts
    }

    /// A trustee's latest charter replaces their earlier ones, so two removals that need different
    /// charters would be offered by turns for ever. While their vote answers one alert, they are not asked
    /// to write another for a later one. Every trustee's alerts are in the same order, so the votes meet.
    fn offer_one_charter_at_a_time(&self, alerts: &mut [Alert]) {
        let in_force = self.view.roster().charter();
        if in_force.and_then(|it| self.view.latest_vote(self.me, it)).is_none() {
            return;
        }
        let is_answered = |alert: &Alert| {
            use Concern::{CanStillRevoke, Contestable, Lapsed, LapsedDemotion};
            matches!(alert.concern, Contestable | Lapsed | LapsedDemotion | CanStillRevoke)
                && alert.person.key.parse().is_ok_and(|who| self.remedies().has_confirmed(who))
        };
        let Some(first) = alerts.iter().position(is_answered) else { return };
        let subject = alerts[first].person.clone();
        let wait = format!(" Your vote about {} is to be settled first.", subject.plain());
        for alert in &mut alerts[first + 1..] {
            if alert.remedy.take_if(|it| self.remedies().only_writes_a_charter(it)).is_some() {
                alert.hint += &wait;
                alert.behind = Some(subject.clone());
            }
        }
    }

    /// The proposals that would keep this removed person as a trustee. They too come one at a time.
    fn ways_back(&self) -> Vec<Alert> {
        // A vote to appoint an admin comes before them all.
        let permissions = Some(self.view.permissions()).filter(|it| it.has_no_admin());
        let appointment = permissions
            .and_then(|it| it.leading_appointment().filter(|&grant| it.op_of(grant).is_some()));
        let mut is_answered = appointment.is_some_and(|it| self.view.has_backed(self.me, it));
        let mut alerts = Vec::new();
        let naming_me =
            latest_proposals(self.view).into_iter().filter(|it| it.trustees.contains(&self.me));
        for proposal in naming_me.take(LISTED) {
            let is_open = !proposal.ballot.voted.contains(&self.me);
            let replaces_vote = |alert: &Alert| {
                is_answered
                    && alert.remedy.iter().any(|it| self.remedies().only_writes_a_charter(it))
            };
            alerts.extend(self.proposal(&proposal).filter(|it| is_open && !replaces_vote(it)));
            is_answered |= self.remedies().has_voted_for(proposal.op);
        }
        alerts
    }

    /// A remedy names the motions that it drops by id, so the hint says what they are.
    fn mention_drops(&self, alert: &mut Alert) {
        let ids = alert.remedy.iter().flat_map(|remedy| remedy.named_motions().0);
        let drops = ids.filter_map(|id| self.view.ledger().find(id.parse().ok()?));
        let drops = motions_in_words(self.view, &Vec::from_iter(drops));
        if !drops.is_empty() {
            alert.hint += &format!(" Your vote would give up {}.", list(&drops, "and"));
        }
    }

    fn removed(&self, removal: Removal) -> Alert {
        let message = "You have been removed from this dossier. Your copy stops here.";
        let hint = match removal {
            Removal::Final => "`tideline excluded` still shows your excluded work.",
            Removal::Contestable if finality::has_contested(self.view, self.me) => &format!(
                "That is not final. {}",
                finality::what_a_contest_awaits(self.view, self.me)
            ),
            Removal::Contestable => "That is not final.",
        };
        let remedy = self.contest().filter(|_| removal != Removal::Final);
        Alert { remedy, ..self.alert(Concern::Removed, self.me, |_| message.into(), hint) }
    }

    /// A contest, unless there is nothing to contest or that has been done.
    pub(super) fn contest(&self) -> Option<Intention> {
        self.view.plan_contest(self.me).ok()?;
        (!finality::has_contested(self.view, self.me)).then_some(Intention::Contest)
    }

    fn contestable(&self, finality: &Finality) -> Alert {
        let message = |it: &Person| format!("{it} is removed, but that is not final.");
        let hint = finality.missing_steps(self.view, self.me).join(" ");
        Alert {
            remedy: self.next_step(finality),
            step: NextStep::toward(self.voice(), finality),
            ..self.alert(Concern::Contestable, finality.who, message, hint)
        }
    }

    /// A junior's confirmation would change nothing but whom a contest removes, so it is no remedy.
    fn next_step(&self, Finality { who, obstacles, proposal }: &Finality) -> Option<Intention> {
        let me = self.me;
        let is_senior = |obstacle: &Obstacle| {
            matches!(obstacle, Obstacle::SeatCanRevoke { seniors, .. } if seniors.contains(&me))
                && !self.view.roster().trustees().contains(who)
        };
        if obstacles.iter().any(|it| matches!(it, Obstacle::NeedsRepair { .. })) {
            return self.remedies().repair();
        }
        if let Some(proposal) = proposal.as_ref().filter(|_| !obstacles.iter().any(is_senior)) {
            let is_awaited = proposal.ballot.awaited.contains(&me);
            return is_awaited
                .then(|| self.vote(proposal.op).or_else(|| self.confirmation(*who)))?;
        }
        let is_mine = |obstacle: &Obstacle| match obstacle {
            Obstacle::SeatCanRevoke { seniors, ballot, .. } => {
                seniors.contains(&me) || ballot.awaited.contains(&me)
            }
            Obstacle::StillTrustee { ballot, .. } => ballot.awaited.contains(&me),
            Obstacle::AdoptionUnseen { awaited, .. } => awaited.contains(&me),
            Obstacle::NeedsRepair { .. } | Obstacle::BeyondRepair { .. } => false,
        };
        obstacles.iter().any(is_mine).then(|| self.confirmation(*who))?
    }

    /// It is for the trustees who have taken neither side.
    fn dispute(&self, dispute: &Dispute) -> Option<Alert> {
        let motion = finality::side_with_trustee(self.view, self.me, dispute)?;
        let [trustee, opponent] =
            [dispute.trustee, dispute.opponent].map(|it| Person::of(self.view, it));
        let message = format!("{trustee} voted to remove {opponent}, who has removed {trustee}.");
        let hint = format!(
            "That vote still counts, so the other trustees decide. If you side with {trustee}, add \
             your vote. If you side with {opponent}, confirm the removal of {trustee}."
        );
        Some(Alert {
            remedy: self.vote(motion),
            ..self.alert(Concern::Dispute, dispute.trustee, |_| message, hint)
        })
    }

    fn lapsed(&self, who: Key) -> Option<Alert> {
        let meant = lapsed_revocations(self.view, who).map(|it| self.view.demotes_to(it)).min()?;
        let (concern, what, state) = match meant {
            None => (Concern::Lapsed, "removal", "be out".into()),
            Some(role) => (Concern::LapsedDemotion, "demotion", format!("be only {role}")),
        };
        let message =
            |it: &Person| format!("A {what} of {it} lapsed, because its author was removed.");
        let hint = format!(
            "If they should still {state}, an admin can adopt the {what}. If not, an admin can let them stay."
        );
        // The trustees would carry only the revocation of someone who is no admin, and not the grant.
        let can_adopt = meant.is_none() || self.view.require(self.me, Role::Admin).is_ok();
        // Two trustees would otherwise drop and adopt each other's removals by turns for ever.
        let undoes_vote =
            |step: &_| self.has_voted_to_drop(who) && self.remedies().only_writes_a_charter(step);
        let remedy = can_adopt.then(|| self.confirmation(who)).flatten();
        let remedy = remedy.filter(|step| !undoes_vote(step));
        Some(Alert { remedy, ..self.alert(concern, who, message, hint) })
    }

    /// Whether the reader's latest vote is for a charter that lets a lapsed revocation of `who` go.
    fn has_voted_to_drop(&self, who: Key) -> bool {
        let view = self.view;
        let voted = view.roster().charter().and_then(|it| view.latest_vote(self.me, it));
        let drops = Vec::from_iter(voted.into_iter().flat_map(|it| view.ledger().drops(it)));
        lapsed_revocations(view, who).any(|it| drops.contains(&it))
    }

    fn can_still_revoke(&self, who: Key) -> Alert {
        let is_demoted = self.view.roster().role(who) < Some(Role::Admin);
        if who == self.me && is_demoted && self.view.plan_contest(who).is_ok() {
            let message = "You have been demoted, but that is not final.";
            let hint = "You can contest it, until a more senior admin or the trustees confirm it.";
            let alert = self.alert(Concern::CanStillRevoke, who, |_| message.into(), hint);
            return Alert { remedy: self.contest(), ..alert };
        }
        let message =
            |it: &Person| format!("{it} has a former admin seat that can still remove people.");
        let seniors = finality::seniors_of(self.view, who);
        let hint = match seniors.as_slice() {
            [] if finality::is_deadlocked(self.view) => finality::WAY_OUT.into(),
            [] => "Only the trustees can close it for good.".into(),
            _ => format!(
                "The trustees can close it for good, and so can a more senior admin: {}.",
                finality::people(self.view, self.me, &seniors, "or")
            ),
        };
        let can_help =
            seniors.contains(&self.me) || self.view.roster().trustees().contains(&self.me);
        let remedy = (can_help && who != self.me).then(|| self.confirmation(who)).flatten();
        Alert { remedy, ..self.alert(Concern::CanStillRevoke, who, message, hint) }
    }

    fn vote_short(&self, who: Key) -> Alert {
        let message = |it: &Person| {
            format!("Removed trustees could carry a motion about {it} with their votes.")
        };
        let hint = match finality::is_deadlocked(self.view) {
            true => finality::WAY_OUT,
            false => "Their votes lapse once the other trustees have voted them out.",
        };
        self.alert(Concern::VoteShort, who, message, hint)
    }

    /// Whether this person has voted for a later rival that can still be adopted. If two trustees were
    /// each asked to vote for the other's charter, their votes would cross, and adopt both.
    fn has_voted_for_better(&self, proposal: &Proposal) -> bool {
        let (graph, ledger, roster) = (self.view.graph(), self.view.ledger(), self.view.roster());
        let charters = graph.entry_of(proposal.op).zip(graph.entry_of(proposal.follows));
        charters.is_some_and(|(charter, follows)| {
            self.view.latest_vote(self.me, follows).is_some_and(|rival| {
                ledger.lateness(rival) > ledger.lateness(charter)
                    && ledger.trustees_of(rival).iter().all(|&it| roster.role(it).is_some())
            })
        })
    }

    fn proposal(&self, proposal: &Proposal) -> Option<Alert> {
        let (view, remedy) = (self.view, Some(self.vote(proposal.op)?));
        let deciders = any_of(view, &proposal.trustees, proposal.quorum);
        let drops = proposal.drops.iter().filter_map(|&op| view.graph().entry_of(op));
        let drops = match motions_in_words(view, &Vec::from_iter(drops)) {
            none if none.is_empty() => String::new(),
            drops => format!(", and to withdraw their backing for {}", list(&drops, "and")),
        };
        let message = |it: &Person| {
            format!("{} proposes to give the trustees' last word to {deciders}{drops}.", it.plain())
        };
        let hint = finality::progress(self.view, self.me, &proposal.ballot);
        let step = Some(NextStep::of_proposal(self.voice(), proposal));
        Some(Alert {
            remedy,
            step,
            ..self.alert(Concern::Proposal, proposal.author, message, hint)
        })
    }

    fn overtaken(&self) -> Option<Alert> {
        // A repair would replace whatever was adopted meanwhile, so it comes first.
        let change =
            self.view.overtaken_change(self.me).filter(|_| self.view.repair_needed().is_none())?;
        let remedy = Some(self.remedies().propose_again(&change)?);
        let message = "You proposed a change of trustees, but another change was made first.";
        let hint = format!(
            "If you still want yours, propose it again. With both, the last word goes to {}.",
            any_of(self.view, &change.trustees, change.quorum)
        );
        Some(Alert { remedy, ..self.alert(Concern::Overtaken, self.me, |_| message.into(), hint) })
    }

    fn dropped(&self, motion: Op) -> Option<Alert> {
        let entry = self.view.graph().entry_of(motion)?;
        let (who, what) = (self.view.ledger().get(entry).who()?, motion_in_words(self.view, entry));
        let message =
            format!("The trustees had backed {what}, but a change of trustees lost that.");
        let hint = "That happens after a repair or a restored backup, if changes cross, or if a trustee \
                    breaks the rules. If it should hold, the present trustees must vote for it again.";
        Some(Alert {
            remedy: self.vote(motion),
            ..self.alert(Concern::Dropped, who, |_| message, hint)
        })
    }

    fn confirmation(&self, who: Key) -> Option<Intention> {
        self.remedies().confirm(who)
    }

    fn vote(&self, motion: Op) -> Option<Intention> {
        self.remedies().vote(motion)
    }

    pub(crate) fn voice(&self) -> Voice<'_> {
        Voice { view: self.view, me: self.me }
    }

    pub(super) fn remedies(&self) -> Remedies<'_> {
        Remedies { view: self.view, me: self.me }
    }

    pub(crate) fn alert(
        &self,
        concern: Concern,
        who: Key,
        message: impl FnOnce(&Person) -> String,
        hint: impl Into<String>,
    ) -> Alert {
        let person = Person::of(self.view, who);
        let message = message(&person);
        Alert::new(concern, person, message, hint.into())
    }
}

/// The revocations of `who` that fell with their authors, and that nobody has answered. The loser's
/// half of a duel did not lapse: it lost. An admin answers one by giving `who` their role afresh.
fn lapsed_revocations(view: &View, who: Key) -> impl Iterator<Item = Entry> {
    let graph = view.graph();
    let lost_a_duel = move |motion| {
        matches!(view.reason(graph.op_of(motion)),
            Reason::NotKept { revocation } if graph.author(revocation) == who)
    };
    let (ledger, roster) = (view.ledger(), view.roster());
    // A grant does not link a revocation that has fallen, but it does link what felled that.
    let follows_fall = move |motion, grant| {
        let seats = ledger.seats_of(ledger.get(motion).author).iter();
        let mut held =
            seats.filter(|it| it.role == Role::Admin && ledger.in_past(it.grant, motion));
        ledger.in_past(motion, grant)
            || held
                .all(|seat| view.behind_closure(seat).iter().any(|&it| ledger.in_past(it, grant)))
    };
    let is_answered = move |motion| {
        ledger.seats_of(who).iter().any(|seat| {
            Some(seat.role) == roster.role(who)
                && roster.is_open(ledger, seat)
                && follows_fall(motion, seat.grant)
                && ledger.get(seat.grant).author != who
        })
    };
    let doubtful = view.doubtful_revocations(who).into_iter();
    doubtful.filter(move |&it| !roster.stands(it) && !lost_a_duel(it) && !is_answered(it))
}

/// The subjects of the motions that trustees who are no longer members could complete, leaving out
/// revocations of people who are out anyway.
fn within_reach_of_outsiders(view: &View) -> impl Iterator<Item = Key> {
    let (ledger, roster) = (view.ledger(), view.roster());
    let quorum = roster.quorum() as usize;
    let outsiders = roster.trustees().iter().filter(|&&trustee| roster.role(trustee).is_none());
    let outsiders = BTreeSet::from_iter(outsiders.copied());
    let voted_on = ledger.entries().filter(|&motion| roster.voters(motion).next().is_some());
    let subjects = voted_on.filter_map(|motion| {
        let voters = BTreeSet::from_iter(roster.voters(motion));
        let who = ledger.get(motion).who()?;
        let matters = !ledger.is_revocation(motion) || roster.role(who).is_some();
        let is_in_reach = voters.len() < quorum && voters.union(&outsiders).count() >= quorum;
        (matters && is_in_reach).then_some(who)
    });
    BTreeSet::from_iter(subjects).into_iter()
}

#[cfg(test)]
mod tests;
