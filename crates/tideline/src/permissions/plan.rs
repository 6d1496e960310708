//! From an intention to the operations that carry it out.
//!
//! Some intentions take several of the engine's acts, each planned on the result of the last. So a
//! plan signs them on a copy of the dossier, which is never stored or sent. Operations are numbered
//! in order of arrival, so signing the same operations on the original gives them the same handles.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Act, ActError, Author, Deed, Dossier, Key, Moment, Op, Preview, Proposal, Refusal, Rehearsal,
    Role, Setting, Signer, View, Voter,
    graph::Cut,
    rule::{Entry, Removal, Standing},
};

use super::{
    admission::{Admission, Entrant},
    finality::{self, Finality},
    intention::{Grant, Intention, Propose, Repair, ReplaceKey, Revoke, Subject, Vote, VoteOut},
    next_step::NextStep,
    readmission::Readmission,
    remedies::{Unnamed, plan_dropping_unnamed},
    replacement::{
        key_replaced_by, last_role, names_after_replacing, replaced_along, replacement_in,
        require_known_owner, require_same_person, with_replacement,
    },
    unordered::UnorderedAct,
    voice::Voice,
};
use crate::{Kind, Person, Problem, card_text::CardText, lookup};

/// What would be signed for one intention.
pub(crate) struct Plan<'a> {
    /// The dossier as it is.
    pub before: &'a Dossier,
    /// A copy on which the acts are signed.
    pub after: Dossier,
    /// The names that it gives.
    pub names: BTreeMap<Key, String>,
    /// The person whom it removes, or whose removal it confirms.
    pub removed: Option<Key>,
    /// Someone whom it promotes, and who was not given by their whole key.
    pub unchecked_promotion: Option<Person>,
    /// The motions that it drops though the person did not name them. It may be shown, but not signed.
    pub unnamed: Vec<Unnamed>,
    /// The moment that it reaches back to, if it does.
    pub moment: Option<Moment>,
    /// The acts around that whose order is in doubt. It may be shown, but not signed, until each is named.
    pub unordered: Vec<UnorderedAct>,
    /// Whether it was asked to vote for a motion, and writes a charter that does the same instead.
    pub rewrites: bool,
    /// The members whose bars it ends, and whom it therefore removes unless they were kept by name.
    pub freed: Vec<Key>,
    /// The keys that are out, and that it lets back in.
    pub readmissions: Vec<Readmission>,
    /// Whether the key that it replaces is barred, and if so whether the new one will be.
    pub passes_on_bar: Option<bool>,
    /// Whether it replaces a key or reaches back to a moment, so that each act of that key is in question.
    pub suspects_theft: bool,
    /// A motion that has its vote already. It then signs nothing, and only [shows](super::showing) that.
    pub repeated_vote: Option<Entry>,
    /// Whom it lets in by her card.
    pub entrant: Option<Entrant>,
    drops: Vec<Op>,
    upholds: Vec<Op>,
    /// What each connected peer is known to hold.
    holdings: &'a [(Key, Cut)],
    signer: &'a Signer,
}

impl<'a> Plan<'a> {
    /// A contest or a charter can name any number of puppets, and each takes time to describe.
    pub const SUBJECTS_LISTED: usize = 16;

    pub fn make(
        intention: &Intention,
        dossier: &'a Dossier,
        holdings: &'a [(Key, Cut)],
        signer: &'a Signer,
    ) -> Result<Self, Problem> {
        Self::make_in_order(intention, dossier, holdings, [Vec::new(), Vec::new()], signer)
    }

    /// The same, given the acts that the user puts before the intention's moment, and those after it.
    pub fn make_in_order(
        intention: &Intention,
        dossier: &'a Dossier,
        holdings: &'a [(Key, Cut)],
        [earlier, later]: [Vec<Op>; 2],
        signer: &'a Signer,
    ) -> Result<Self, Problem> {
        let (drops, upholds) = intention.named_motions();
        let find = |ids: &[String]| lookup::operations(dossier.graph(), ids);
        let mut plan = Self {
            drops: find(drops)?,
            upholds: find(upholds)?,
            holdings,
            suspects_theft: intention.since().is_some()
                || matches!(intention, Intention::ReplaceKey(_)),
            ..Self::empty(dossier, signer)
        };
        let view = dossier.now();
        let since = intention.since().map(|op| lookup::operation(view.graph(), op)).transpose()?;
        plan.moment = since.map(|op| Moment { op, earlier, later });
        let moment = plan.moment.clone();
        let since = moment.as_ref();
        plan.note_repeated_vote(intention);
        match intention {
            _ if plan.repeated_vote.is_some() => {}
            Intention::Grant(request) => plan.grant(request)?,
            Intention::Revoke(Revoke { who, .. }) => {
                let (keys, me) = (lookup::keys(&view, who)?, plan.me());
                // The user's own key goes last, since she signs for the others with it.
                if keys.contains(&me) {
                    plan.revoke_others(
                        &Vec::from_iter(keys.into_iter().filter(|&it| it != me)),
                        since,
                    )?;
                    plan.revoke(me, since)?;
                } else {
                    plan.revoke(keys[0], since)?;
                    plan.revoke_others(&keys[1..], since)?;
                }
            }
            Intention::Confirm(Subject { who, .. }) => {
                let keys = lookup::keys(&view, who)?;
                plan.confirm(keys[0])?;
                plan.revoke_others(&keys[1..], None)?;
            }
            Intention::Contest => plan.contest()?,
            Intention::VoteOut(VoteOut { who, .. }) => {
                let keys = lookup::keys(&view, who)?;
                plan.vote_out(keys[0], since)?;
                if plan.after.now().require(plan.me(), Role::Admin).is_ok() {
                    plan.revoke_others(&keys[1..], since)?;
                }
            }
            Intention::ReplaceKey(request) => plan.replace_key(request, since)?,
            Intention::Propose(Propose { trustees, quorum, .. }) => {
                let trustees = trustees.iter().map(|typed| lookup::person(&view, typed));
                let trustees = trustees.collect::<Result<Vec<_>, _>>()?;
                plan.add_vote(|voter| voter.propose(&trustees, *quorum))?;
            }
            Intention::Vote(Vote { op, repair: false, .. }) => {
                plan.vote(lookup::operation(view.graph(), op)?)?
            }
            Intention::Vote(Vote { op, repair: true, .. }) => {
                let charter = lookup::operation(view.graph(), op)?;
                plan.add_vote(|voter| voter.vote_for_repair(charter))?;
            }
            Intention::Repair(Repair { undo: None, .. }) if view.lost_charter().is_some() => {
                while plan.motions().next().is_none() {
                    plan.add_vote(|voter| voter.supersede_lost_charter())?;
                }
            }
            Intention::Repair(Repair { undo: None, .. }) => {
                plan.add_vote(|voter| voter.repair())?
            }
            Intention::Repair(Repair { undo: Some(op), .. }) => {
                let motion = lookup::operation(view.graph(), op)?;
                plan.add_vote(|voter| voter.repeal(motion))?;
            }
        }
        plan.check_outcome(intention, since)?;
        plan.require_one_vote_each()?;
        Ok(plan)
    }

    /// The plan that lets someone in by her card.
    pub fn admitting(
        admission: &Admission,
        dossier: &'a Dossier,
        signer: &'a Signer,
    ) -> Result<Self, Problem> {
        let mut plan = Self::empty(dossier, signer);
        plan.admit(admission).map(|()| plan)
    }

    /// The plan that signs exactly these operations, which were worked out on an earlier version.
    pub fn repeat(
        rehearsal: &Rehearsal,
        dossier: &'a Dossier,
        signer: &'a Signer,
    ) -> Result<Self, Refusal> {
        let mut plan = Self::empty(dossier, signer);
        let mut author = plan.after.author(signer, 0);
        rehearsal.perform(&mut author)?;
        author.seal()?.commit();
        Ok(plan)
    }

    /// The same plan on a copy to which the work that is set aside has been added.
    pub fn with_all_work(self, whole: &'a Dossier) -> Result<Self, Refusal> {
        let Self { before, after, .. } = Self::repeat(&self.rehearsal(), whole, self.signer)?;
        Ok(Self { before, after, ..self })
    }

    fn empty(dossier: &'a Dossier, signer: &'a Signer) -> Self {
        Self {
            before: dossier,
            after: dossier.clone(),
            names: BTreeMap::new(),
            removed: None,
            unchecked_promotion: None,
            unnamed: Vec::new(),
            moment: None,
            unordered: Vec::new(),
            rewrites: false,
            freed: Vec::new(),
            readmissions: Vec::new(),
            passes_on_bar: None,
            suspects_theft: false,
            repeated_vote: None,
            entrant: None,
            drops: Vec::new(),
            upholds: Vec::new(),
            holdings: &[],
            signer,
        }
    }

    /// Its permission operations, unsigned.
    pub fn rehearsal(&self) -> Rehearsal {
        Rehearsal::of(self.after.graph(), self.entries())
    }

    /// Whose plan it is.
    pub fn me(&self) -> Key {
        self.signer.key()
    }

    /// The peers with which the dossier was being synced.
    pub fn connected(&self) -> impl Iterator<Item = Key> {
        self.holdings.iter().map(|&(who, _)| who)
    }

    /// Signs it, on the dossier for which it was made or on a copy of that.
    pub fn sign(&self, author: &mut Author) -> Result<(), Refusal> {
        self.rehearsal().perform(author)?;
        let view = self.before.now();
        let mut names =
            self.names.iter().map(|(who, name)| Setting::PersonName(*who, name.clone()));
        names.try_for_each(|setting| author.edit(&view.set(setting)).map(drop))
    }

    /// What it would change at once; and if it casts a vote, once the other trustees have voted too.
    pub fn previews(&self) -> Result<(Preview, Option<Preview>), Refusal> {
        let mut copy = self.before.clone();
        let mut author = copy.author(self.signer, 0);
        self.sign(&mut author)?;
        let batch = author.seal()?;
        let is_trustee = self.before.roster().trustees().contains(&self.me());
        let awaits_votes =
            self.charter().is_some() || (is_trustee && self.motions().next().is_some());
        let may_get_them = awaits_votes && self.can_have_quorum();
        Ok((batch.preview(), may_get_them.then(|| batch.preview_with_quorum())))
    }

    /// Whether enough trustees would be left to adopt its charter. Nobody counts on the vote of a key that
    /// the plan itself puts out, or that is out for good.
    fn can_have_quorum(&self) -> bool {
        let (view, ledger) = (self.after.now(), self.after.graph().ledger());
        let Some((charter, follows)) =
            self.charter().and_then(|it| Some((it, ledger.follows(it)?)))
        else {
            return true;
        };
        let may_vote = |&&who: &&Key| match view.roster().standing(who) {
            _ if view.roster().voters(charter).any(|it| it == who) => true,
            Some(Standing::Member(_)) => true,
            Some(Standing::Removed(Removal::Contestable)) => self.removed != Some(who),
            _ => false,
        };
        ledger.trustees_of(follows).iter().filter(may_vote).count()
            >= ledger.quorum_of(follows) as usize
    }

    /// Its permission operations, in the ledger of [`Plan::after`].
    pub fn entries(&self) -> impl DoubleEndedIterator<Item = Entry> {
        let added = self.before.graph().end().0..self.after.graph().end().0;
        added.filter_map(|op| self.after.graph().entry_of(Op(op)))
    }

    /// Whether it holds nothing but grants, which make no revocation fall.
    pub fn only_grants(&self) -> bool {
        self.entries().all(|entry| self.after.graph().ledger().is_grant(entry))
    }

    /// The charter that it writes or votes for.
    pub fn charter(&self) -> Option<Entry> {
        let ledger = self.after.graph().ledger();
        self.motions().chain(self.entries()).find(|&motion| ledger.is_charter(motion))
    }

    /// Those whom that charter names as trustees, and who are none now.
    pub fn new_trustees(&self) -> impl Iterator<Item = Key> {
        let ledger = self.after.graph().ledger();
        let trustees = self.charter().into_iter().flat_map(|charter| ledger.trustees_of(charter));
        trustees.copied().filter(|who| !self.before.roster().trustees().contains(who))
    }

    /// The operation by which the act is known afterwards.
    pub fn principal(&self) -> Op {
        let (graph, ledger) = (self.after.graph(), self.after.graph().ledger());
        let charter = self.entries().rfind(|&entry| ledger.is_charter(entry));
        let grant = || self.entries().find(|&entry| ledger.is_grant(entry));
        charter
            .or_else(grant)
            .or(self.repeated_vote)
            .map_or(self.before.graph().end(), |entry| graph.op_of(entry))
    }

    /// The first few whom its operations are about, or the motions that they endorse or newly uphold.
    pub fn subjects(&self) -> Vec<Key> {
        let ledger = self.after.graph().ledger();
        let about = self.backed().filter_map(|entry| ledger.get(entry).who());
        let mut seen = BTreeSet::new();
        about
            .chain(self.removed)
            .filter(|&who| seen.insert(who))
            .take(Self::SUBJECTS_LISTED)
            .collect()
    }

    /// Whether it signs or endorses a revocation of `who`, which their contest would answer in kind.
    pub fn opposes(&self, who: Key) -> bool {
        let ledger = self.after.graph().ledger();
        let mut signed = self.entries().chain(self.motions());
        signed.any(|entry| ledger.is_revocation(entry) && ledger.get(entry).who() == Some(who))
    }

    /// Whose steps would still be missing afterwards.
    pub fn missing_steps(&self) -> Vec<String> {
        let (view, me) = (self.after.now(), self.me());
        let charter = self.charter().map(|charter| view.graph().op_of(charter));
        let removals = self.removals(&view);
        let unexplained = charter.filter(|&charter| !removals.iter().any(|it| it.awaits(charter)));
        let progress = unexplained.and_then(|charter| finality::progress_of(&view, me, charter));
        let steps = removals.iter().flat_map(|it| it.missing_steps(&view, me));
        // A removal that its subject cannot contest may still lapse with its author.
        let is_settled = removals.iter().all(|it| it.obstacles.is_empty());
        let motions = self.motions().filter(|&it| is_settled && !view.ledger().is_charter(it));
        let votes = motions.filter_map(|motion| finality::votes_missing_for(&view, me, motion));
        progress.into_iter().chain(steps).chain(votes).collect()
    }

    /// The first step that would still be missing afterwards.
    pub fn next_step(&self) -> Option<NextStep> {
        let view = self.after.now();
        let (voice, removals) = (Voice { view: &view, me: self.me() }, self.removals(&view));
        let charter = self.charter().map(|charter| view.graph().op_of(charter));
        let proposal = view.proposals().into_iter().find(|it| Some(it.op) == charter);
        let vote = proposal.map(|it| NextStep::of_proposal(voice, &it));
        let hopeless = removals.iter().find(|it| it.is_out_of_reach(&view));
        vote.filter(|it| hopeless.is_none() || !it.lacks_voters()).or_else(|| {
            hopeless.into_iter().chain(&removals).find_map(|it| NextStep::toward(voice, it))
        })
    }

    /// How far from final it would leave the removals that it bears on.
    fn removals(&self, view: &View) -> Vec<Finality> {
        let mut people = BTreeSet::from_iter(self.subjects());
        // A repair is for the sake of former trustees, though it says nothing of them.
        let followed = self.charter().and_then(|charter| view.ledger().follows(charter));
        let electorate = followed.into_iter().flat_map(|it| view.ledger().trustees_of(it));
        let removed = electorate.filter(|&&trustee| view.roster().role(trustee).is_none());
        people.extend(removed.take(Self::SUBJECTS_LISTED));
        people.into_iter().map(|who| Finality::of(view, who)).collect()
    }

    /// Its operations, the motions that they endorse, and what its charter newly upholds.
    pub fn backed(&self) -> impl Iterator<Item = Entry> {
        let ledger = self.after.graph().ledger();
        let upheld = self.charter().into_iter().flat_map(|it| ledger.upholds(it)).copied();
        let newly_upheld = upheld.filter(|&entry| !self.before.roster().is_carried(entry));
        self.entries().chain(self.motions()).chain(newly_upheld)
    }

    pub(super) fn motions(&self) -> impl Iterator<Item = Entry> {
        self.entries()
            .filter_map(|entry| self.after.graph().ledger().motion(entry))
            .chain(self.repeated_vote)
    }

    /// Plans an act on the result of those so far, and returns its first operation.
    pub(super) fn add(
        &mut self,
        plan: impl FnOnce(&View, Key) -> Result<Act, ActError>,
    ) -> Result<Op, Problem> {
        let view = self.after.now();
        let act = plan(&view, self.me()).map_err(|error| self.explain(&view, error))?;
        let first = self.after.graph().end();
        // Someone who is out, or about to be, cannot be relied on to pass the user's work on.
        let stays = |who: Key| {
            let is_revoked = |deed: &Deed| matches!(deed, Deed::Revoke(it, _) if *it == who);
            view.permissions().roster.role(who).is_some() && !act.deeds.iter().any(is_revoked)
        };
        let shared = Vec::from_iter(self.holdings.iter().filter(|it| stays(it.0)));
        let mut author = self.after.author(self.signer, 0);
        shared.into_iter().for_each(|(_, held)| author.note_shared(held));
        author.act(&act)?;
        author.seal()?.commit();
        Ok(first)
    }

    /// Plans an act that may involve a charter, with the motions that the person has named.
    fn add_vote(&mut self, plan: impl Fn(&Voter) -> Result<Act, ActError>) -> Result<(), Problem> {
        let (drops, upholds, mut unnamed) = (self.drops.clone(), self.upholds.clone(), Vec::new());
        self.add(|view, me| {
            let voter = view.voter(me).dropping(&drops)?.upholding(&upholds)?;
            let act;
            (act, unnamed) = plan_dropping_unnamed(voter, plan)?;
            Ok(act)
        })?;
        unnamed.retain(|new| self.unnamed.iter().all(|old| old.motion != new.motion));
        self.unnamed.append(&mut unnamed);
        Ok(())
    }

    /// Someone who can do nothing more for a removal is told who can.
    fn explain(&self, view: &View, error: ActError) -> Problem {
        if let ActError::TrusteeNotMember(who) = error {
            let cause = format!("{} is removed, so cannot be a trustee", Person::of(view, who));
            return Problem { cause, ..error.into() };
        }
        let steps = self.removed.map(|who| Finality::of(view, who).missing_steps(view, self.me()));
        let problem = Problem::from(error);
        match steps.filter(|steps| !steps.is_empty()) {
            Some(steps) => Problem { hint: steps.join(" "), ..problem },
            None => problem,
        }
    }

    fn grant(&mut self, Grant { who: typed, role, name, .. }: &Grant) -> Result<(), Problem> {
        name.as_deref().map_or(Ok(()), lookup::new_person_name)?;
        let (view, role) = (self.before.now(), Role::from(*role));
        let mut keys = lookup::keys(&view, typed)?;
        let is_member = |&key: &Key| view.permissions().roster.role(key).is_some();
        if keys.len() > 1 {
            keys.retain(is_member);
        }
        let who = *keys.first().ok_or_else(|| {
            let hint =
                "to let them back in, give a role to each key that is still theirs, by that key";
            Kind::Conflict
                .because("they were removed, and one of their keys may be on a lost computer", hint)
        })?;
        self.add(|view, me| view.plan_grant(me, who, role))?;
        if view.may_appoint_for_quorum(self.me()) {
            let grant = self.principal();
            self.add_vote(|voter| voter.vote(grant))?;
        } else if !(self.drops.is_empty() && self.upholds.is_empty()) {
            let cause = "nothing was signed, since this grant casts no vote that could drop or uphold a motion";
            return Err(Kind::Invalid.because(cause, "leave out --drop and --uphold"));
        }
        if self.after.now().require(self.me(), Role::Admin).is_ok() {
            self.grant_others(&keys[1..], role)?;
        }
        self.names.extend(keys.iter().filter_map(|&key| Some((key, name.clone()?))));
        // A further seat of the same role can outlive the first, so it is a promotion too.
        if !lookup::is_whole_key(typed)
            && CardText::find(typed).is_none()
            && view.roster().role(who) <= Some(role)
        {
            self.unchecked_promotion = Some(Person::of(&view, who));
        }
        Ok(())
    }

    fn revoke(&mut self, who: Key, since: Option<&Moment>) -> Result<Op, Problem> {
        let revocation = self.add(|view, me| view.plan_removal_from(me, who, since))?;
        self.removed = Some(who);
        if self.after.permissions().has_no_admin() {
            let cause = "that would remove the last admin, and nobody could ever be invited again";
            return Err(Kind::Conflict.because(cause, "first make someone else an admin"));
        }
        Ok(revocation)
    }

    /// The revocation of `who` that keeps no more than `since` allows: a colleague's, or else a new one.
    fn revocation_since(&mut self, who: Key, since: &Moment) -> Result<Op, Problem> {
        self.removed = Some(who);
        let existing = self.after.now().removal_since(who, since);
        existing.map_or_else(|| self.revoke(who, Some(since)), Ok)
    }

    fn contest(&mut self) -> Result<(), Problem> {
        let (view, me) = (self.before.now(), self.me());
        if view.would_repeat_contest(me) {
            let cause = "you have signed all that a contest would, so another would change nothing";
            return Err(Kind::Conflict.because(cause, finality::what_a_contest_awaits(&view, me)));
        }
        self.add(|view, me| view.plan_contest(me)).map(drop)
    }

    fn confirm(&mut self, who: Key) -> Result<(), Problem> {
        self.removed = Some(who);
        self.add_vote(|voter| voter.confirm(who))
    }

    fn vote(&mut self, motion: Op) -> Result<(), Problem> {
        self.add_vote(|voter| voter.vote(motion))?;
        let ledger = self.after.graph().ledger();
        let rewrites = self.entries().any(|entry| ledger.is_charter(entry));
        self.rewrites = rewrites;
        let revocations = self.backed().filter(|&entry| ledger.is_revocation(entry));
        let removed = BTreeSet::from_iter(revocations.filter_map(|entry| ledger.get(entry).who()));
        self.removed = removed.first().copied().filter(|_| removed.len() == 1);
        Ok(())
    }

    /// Every trustee can ask for the same: the first removes and proposes, and the others vote.
    fn vote_out(&mut self, who: Key, since: Option<&Moment>) -> Result<(), Problem> {
        let (view, me) = (self.before.now(), self.me());
        if !view.roster().trustees().contains(&me) {
            return Err(ActError::NotTrustee.into());
        }
        if let Some(since) = since {
            let revocation = self.revocation_since(who, since)?;
            if !view.roster().trustees().contains(&who) {
                return self.add_vote(|voter| voter.vote(revocation));
            }
            self.upholds.push(revocation);
        } else if let Some(motion) = self.interrupted(who, None) {
            return self.vote(motion);
        } else if view.roster().role(who).is_some() {
            if view.require(me, Role::Admin).is_err() {
                self.removed = Some(who);
                return self.add(|view, me| view.plan_overrule(me, who)).map(drop);
            }
            self.revoke(who, None)?;
        }
        self.confirm(who)
    }

    /// The motion by which another trustee had begun to remove `who`, in favour of `newcomer`, when
    /// `who` struck back. A fresh removal would keep that blow, and so lose that trustee's vote.
    fn interrupted(&self, who: Key, newcomer: Option<Key>) -> Option<Op> {
        let view = self.before.now();
        let mut disputes = view.disputes();
        disputes.retain(|it| it.opponent == who && it.newcomer == newcomer && it.keeps_all_edits);
        disputes.iter().find_map(|it| finality::side_with_trustee(&view, self.me(), it))
    }

    /// Every trustee can ask for the same here too, as long as they give the same new key.
    fn replace_key(
        &mut self,
        ReplaceKey { who, key, .. }: &ReplaceKey,
        since: Option<&Moment>,
    ) -> Result<(), Problem> {
        let view = self.before.now();
        let (named, new) = (lookup::person(&view, who)?, lookup::key(key)?);
        // The first trustee's step has moved the name to the new key.
        let old = if named == new { key_replaced_by(&view, new)? } else { named };
        let roster = view.roster();
        let others = replaced_along(&view, old, new);
        if old == self.me() || others.contains(&self.me()) {
            let cause = "you cannot replace your own key";
            return Err(Kind::Invalid.because(cause, "another admin can do it for you"));
        }
        if let (Some(motion), None) = (self.interrupted(old, Some(new)), since) {
            return self.vote(motion);
        }
        let is_trustee = roster.trustees().contains(&old);
        let is_wanted = |it: &Proposal| replacement_in(&view, it, old) == Some(new);
        if is_trustee && let Some(proposal) = view.proposals().into_iter().find(is_wanted) {
            if let Some(since) = since {
                let revocation = self.revocation_since(old, since)?;
                self.upholds.push(revocation);
            }
            return self.vote(proposal.op);
        }

        // The role and the name are the owner's, so they are read with the thief's acts undone.
        let mut undone = Self::empty(self.before, self.signer);
        if since.is_some_and(|since| view.removal_since(old, since).is_none()) {
            undone.add(|view, me| view.plan_removal_from(me, old, since))?;
        }
        let trusted = undone.after.now();
        require_same_person(&trusted, old, new)?;
        let role = match is_trustee {
            true => Some(Role::Admin),
            false => roster.role(old).max(last_role(&trusted, old)),
        };
        self.names = names_after_replacing(&trusted, old, new);
        let has_taken_over =
            roster.role(new).is_some() && roster.role(new) >= role && self.names.is_empty();
        // To replace it again, knowing of the removal that the first time crossed, keeps the new key.
        let is_barred = view.own_bars().subjects.contains(&new);
        if !is_trustee && roster.role(old).is_none() && has_taken_over && !is_barred {
            return match since.filter(|&since| view.removal_since(old, since).is_none()) {
                Some(since) => self.revoke(old, Some(since)).map(drop),
                None => self.confirm(old),
            };
        }

        let role = role.ok_or(ActError::Stranger)?;
        require_known_owner(&view, old, new)?;
        if roster.role(new) > Some(role) {
            let cause = format!("{} has a higher role already", Person::of(&view, new));
            return Err(Kind::Conflict.because(cause, "check the new key"));
        }
        if lookup::is_whole_key(who) && others.iter().any(|&it| roster.role(it).is_some()) {
            return Err(Kind::Conflict.because(
                format!("{} has other computers here, on the same card", Person::of(&view, old)),
                "give their name to replace them all, or give one of those as the new key",
            ));
        }
        let grant = self.add(|view, me| view.plan_successor(me, old, new, role))?;
        let revocation = self.revoke(old, since)?;
        if is_trustee {
            let (trustees, quorum) = with_replacement(&view, old, new);
            self.upholds.extend([grant, revocation]);
            self.add_vote(|voter| voter.propose(&trustees, Some(quorum)))?;
        }
        self.revoke_others(&others, since)
    }
}
