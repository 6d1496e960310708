//! Taking in one parcel: admitting its pack at its poster's expense, and noting what its label says.

use std::collections::BTreeMap;

use tideline_core::{
    Digest, Key, OpId, Permissions,
    graph::Name,
    rule::{Removal, Standing},
};
use tideline_sync::{Access, Disk, Millis, Rejection, Replica};

use crate::{
    Mailbox, VisitError,
    coverage::{Addition, Question, Recipient},
    gap::Answer,
    label::{Label, Report, Served},
    limits, long_work,
    mailbox::colleagues,
    removals,
    sealer::{Body, BodyKey, Received, Unsealed},
    shortage::Shortage,
    wire::Serial,
};

/// A mailbox and its replica, at one moment.
pub(crate) struct Collector<'a, D> {
    pub mailbox: &'a mut Mailbox,
    pub replica: &'a mut Replica<D>,
    pub now: Millis,
    pub now_s: u32,
}

impl<D: Disk> Collector<'_, D> {
    /// The body of a parcel, if that must be fetched before the parcel can be taken.
    pub fn wanted_body(&self, parcel: &Received) -> Option<BodyKey> {
        let contents = parcel.contents.as_ref().filter(|_| !self.passes_over(parcel))?;
        let Body::Absent(key) = contents.body else { return None };
        let is_wanted = match &contents.label {
            Label::Notices { removals, .. } => !self.knows(removals),
            Label::Pack { served, ends, .. } => {
                self.serves_user(parcel.poster, served, contents) && !self.lacking(ends).is_empty()
            }
            Label::Copy { .. } | Label::Report(_) => false,
        };
        is_wanted.then_some(key)
    }

    /// Has the mailbox shun a finally removed poster who has cost more than their share, given the
    /// bytes of each poster's that were of no use. Padding and labels escape every other budget. Those with no
    /// standing have one share between them, since a removed admin can make any number.
    pub fn shun_flood(&mut self, poster: Key, wasted: &BTreeMap<Key, usize>) {
        let roster = self.replica.dossier().permissions().roster;
        let wasted_bytes = match roster.standing(poster) {
            Some(Standing::Removed(Removal::Final)) => wasted.get(&poster).copied().unwrap_or(0),
            None if self.replica.is_complete() => {
                wasted.iter().filter(|it| roster.standing(*it.0).is_none()).map(|it| it.1).sum()
            }
            _ => 0,
        };
        if wasted_bytes > limits::REMOVED_POSTER_BYTES {
            self.pass_over(poster);
        }
    }

    /// Doubts a poster whose work is not wanted now. A change of permissions may make it count, and then calls for a report.
    fn pass_over(&mut self, poster: Key) {
        let ledger = self.replica.dossier().permissions().ledger;
        self.mailbox.passed_over_at.get_or_insert(ledger.len() as u32);
        self.mailbox.repair.doubt(poster);
    }

    /// Whether a parcel is a pack that brings anything new, and is not passed over.
    pub fn needs_pack(&self, parcel: &Received) -> bool {
        !self.passes_over(parcel) && self.brings_news(parcel)
    }

    /// Whether a parcel is a pack whose label names an operation that is not here.
    pub fn brings_news(&self, Received { contents, .. }: &Received) -> bool {
        matches!(contents, Some(Unsealed { label: Label::Pack { ends, .. }, .. })
            if !self.lacking(ends).is_empty())
    }

    fn passes_over(&self, parcel: &Received) -> bool {
        self.mailbox.shuns(self.replica, parcel.poster) && !self.mailbox.spared.wants(parcel.ends())
    }

    /// Holds the notices in some parcels, as far as their past is here, and says whether any was new.
    /// It does no harm to repeat this.
    pub fn take_notices<'p>(&mut self, parcels: impl Iterator<Item = &'p Received>) -> bool {
        let (mut frames, mut required) = (Vec::new(), Vec::new());
        for Received { poster, contents, .. } in parcels {
            if let Some(Unsealed { label: Label::Notices { removals, .. }, body, .. }) = contents
                && let Body::Checked(frame) = body
                && !self.knows(removals)
            {
                frames.push(frame);
                if self.replica.access(*poster) == Access::Member {
                    required.extend(removals);
                }
            }
        }
        self.replica.take_posted_notices(frames, &required, self.now)
    }

    /// Whether a parcel has notices, or names removals, that are not all held here.
    pub fn lacks_removals(&self, parcel: &Received) -> bool {
        !self.knows(named_removals(parcel))
    }

    /// Takes the packs at the front of `parcels` as one, as far as they are at hand and may be taken.
    /// Returns how many were tried. Each parcel must still be [taken](Self::take), for its label.
    pub fn take_packs_together<'p>(
        &mut self,
        parcels: impl Iterator<Item = &'p Received>,
    ) -> usize {
        let ready = |parcel: &'p Received| {
            let Unsealed { label, body, .. } = parcel.contents.as_ref()?;
            let (Label::Pack { ends, removals, is_needed: true, .. }, Body::Checked(frame)) =
                (label, body)
            else {
                return None;
            };
            (self.knows(removals) && !self.lacking(ends).is_empty())
                .then_some((parcel.poster, frame))
        };
        let packs = parcels.filter(|parcel| parcel.holds_pack()).take(limits::JOINED_PACKS);
        let packs = Vec::from_iter(packs.map_while(ready));
        self.replica.take_posted_together(packs, self.now)
    }

    /// Whether a parcel is a pack that may be taken only thanks to a notice.
    pub fn rests_on_notices(&self, parcel: &Received) -> bool {
        let applied = self.replica.dossier().graph().ledger();
        parcel.holds_pack() && named_removals(parcel).iter().any(|&id| applied.find(id).is_none())
    }

    /// Takes a parcel, and says whether it shows the first copy to be whole.
    pub fn take(&mut self, parcel: &Received) -> Result<bool, VisitError> {
        let poster = parcel.poster;
        let Some(contents) = &parcel.contents else {
            self.note_unreadable(parcel);
            return Ok(false);
        };
        if poster == self.replica.owner() && !self.mailbox.posted_keys.contains(&contents.key) {
            self.mailbox.posted_keys.insert(0, contents.key);
            self.mailbox.posted_keys.truncate(limits::POSTED_KEYS);
        }
        let mut is_whole = false;
        match &contents.label {
            Label::Notices { .. } if matches!(contents.body, Body::Bad) => {
                self.note_unreadable(parcel)
            }
            // Colleagues believe a member who says that they have told the user, and so do not.
            Label::Notices { removals, .. } if !self.knows(removals) && self.is_member(poster) => {
                self.mailbox.repair.doubt(poster)
            }
            Label::Notices { .. } => {}
            Label::Pack { served, ends, removals, is_needed } => {
                let is_served = self.serves_user(poster, served, contents);
                let body = if self.knows(removals) { &contents.body } else { &Body::Bad };
                let is_needed = *is_needed || is_served && self.replica.has_lost_work_like(ends);
                self.take_pack(parcel, body, ends, (is_needed, is_served))?;
                // A member who has not heard of the removal may count on a former member's parcel.
                if is_served && !self.is_member(poster) && self.brings_news(parcel) {
                    self.mailbox.spared.note(parcel.serial);
                }
            }
            Label::Copy { served, tips, is_gapless } => {
                let (lacking, read_through) = (self.lacking(tips), contents.grounds.read_through);
                let is_for_user =
                    poster != self.replica.owner() && self.serves_user(poster, served, contents);
                if lacking.is_empty() && self.is_member(poster) {
                    is_whole = is_for_user;
                    let answer = Answer { poster, read_through, is_gapless: *is_gapless };
                    self.mailbox.gap.note_answer(answer, self.replica);
                    self.mailbox.matched.insert(poster, parcel.serial);
                    self.mailbox.is_answered |= *is_gapless;
                    if *is_gapless {
                        self.mailbox.unvouched_through = 0;
                    }
                    self.mailbox.awaited.forget(poster);
                    self.mailbox.reported.forget(poster);
                } else if is_for_user && !lacking.is_empty() {
                    self.note_failure(poster, lacking);
                }
            }
            Label::Report(report) => self.take_report(parcel, report),
        }
        self.credit(poster, parcel.serial, contents);
        Ok(is_whole)
    }

    fn take_pack(
        &mut self,
        &Received { poster, serial, .. }: &Received,
        body: &Body,
        ends: &[Name],
        (is_needed, is_served): (bool, bool),
    ) -> Result<(), VisitError> {
        if self.lacking(ends).is_empty() || self.mailbox.shuns(self.replica, poster) {
            return Ok(());
        }
        let is_start = self.replica.dossier().graph().ledger().is_empty();
        let is_source = is_start || self.mailbox.sources.contains(&poster);
        let is_relied_on = is_served && self.is_member(poster);
        let outcome = match body {
            Body::Checked(frame) => {
                let is_needed = is_needed || is_relied_on && self.mailbox.spared.is_wanted;
                self.replica.take_posted_pack(poster, frame, is_needed, is_source, self.now)
            }
            Body::Absent(_) | Body::Packed(_) | Body::Bad => Err(Rejection::Unusable),
        };
        let lacking = self.lacking(ends);
        let links = match (body, outcome) {
            (Body::Checked(frame), Err(_)) => self.lacking(&frame.linked_edits()),
            _ => Vec::new(),
        };
        if let (Err(Rejection::Space), true, Some(&end)) = (&outcome, is_needed, lacking.first()) {
            let shortage = Shortage::after(self.mailbox.shortage, serial, end, self.replica);
            self.mailbox.shortage = Some(shortage);
        }
        if outcome == Err(Rejection::Declined) && is_needed && is_relied_on {
            self.mailbox.put_off.note(serial, self.now_s);
        }
        if matches!(outcome, Err(Rejection::MissingAncestor)) && is_needed && is_relied_on {
            self.mailbox.spared.is_wanted = true;
            self.mailbox.spared.seek(&links);
            self.replica.seek_ancestor_aside(poster);
        } else if matches!(outcome, Err(Rejection::MissingAncestor | Rejection::Declined))
            && (self.replica.expect_more_of_set_aside(poster, &[&lacking[..], &links].concat())
                // It may go on from a pack that was put off, and is read again after that.
                || !is_needed && self.mailbox.spared.awaits_loading.is_some())
        {
            self.mailbox.spared.awaits_loading.get_or_insert(serial);
            return Ok(());
        }
        match outcome {
            Err(Rejection::Disk) => return Err(VisitError::Disk),
            Ok(()) if lacking.is_empty() => self.mailbox.sources.extend(is_start.then_some(poster)),
            _ if !is_served => {}
            _ if is_needed || matches!(body, Body::Bad) => self.note_failure(poster, lacking),
            // Only the poster says that it is not needed, so the next report doubts them all the same.
            _ => {
                self.pass_over(poster);
                if is_relied_on {
                    self.mailbox.spared.note(serial);
                }
            }
        }
        Ok(())
    }

    fn take_report(&mut self, parcel: &Received, report: &Report) {
        let (me, poster) = (self.replica.owner(), parcel.poster);
        let lacking =
            Vec::from_iter(report.tips.iter().copied().filter(|it| !self.replica.holds(it)));
        let can_vouch = self.is_member(poster) && !report.has_gap;
        let mailbox = &mut *self.mailbox;
        // Excluded work may be declined for good.
        if report.is_complete
            && poster != me
            && !lacking.iter().any(|it| self.replica.may_count(it))
        {
            mailbox.matched.insert(poster, parcel.serial);
        }
        if report.is_complete && lacking.is_empty() && poster != me {
            mailbox.awaited.forget(poster);
            if can_vouch {
                mailbox.unvouched_through = 0;
            }
        }
        if poster == me && parcel.is_receipt() {
            mailbox.repair.note_reported(self.now_s);
            mailbox.passed_over_at = None;
            mailbox.spared.forget();
        } else if poster == me {
            // It may be from before a disk was lost or restored. Then it asks for nothing, and
            // colleagues will not leave what it claims until another takes its place.
            mailbox.repair.note_missing(lacking);
        } else if self.replica.dossier().permissions().roster.standing(poster).is_some() {
            let graph = self.replica.dossier().graph();
            mailbox.coverage.note_report(graph, poster, parcel.serial, report);
            if report.is_complete {
                mailbox.reported.note(self.replica, poster, report);
            } else {
                mailbox.reported.forget(poster);
            }
            mailbox.long_work.holders.remove(&poster);
            mailbox
                .long_work
                .note_held(poster, &long_work::excluded_among(self.replica, &report.tips));
            mailbox.lost_work.note_report(poster, &report.lost);
            mailbox.outsiders_served_at = None;
            // The hub may have spoilt their wrap, and would go on handing it out.
            mailbox.generation =
                mailbox.generation.wrapping_add(report.doubts.contains(&me).into());
        }
    }

    /// Notes what a label says that its poster holds, and that others have been left, by
    /// [the rules of coverage](crate::coverage).
    fn credit(&mut self, poster: Key, serial: Serial, contents: &Unsealed) {
        let Unsealed { label, grounds, audience, .. } = contents;
        let (me, is_member) = (self.replica.owner(), self.is_member(poster));
        let Permissions { graph, ledger, roster, .. } = self.replica.dossier().permissions();
        let (served, ends, told) = match label {
            Label::Notices { served, removals } => (served, &[][..], Some(removals)),
            Label::Pack { served, ends, .. } => (served, &ends[..], None),
            Label::Copy { served, tips, .. } => (served, &tips[..], None),
            Label::Report(_) => return,
        };
        let question = match *label {
            Label::Copy { is_gapless, .. } if is_gapless || poster == me => {
                Question::after_answer(is_gapless)
            }
            _ => Question::Open,
        };
        let held = Vec::from_iter(ends.iter().filter_map(|name| graph.locate(name)));
        if poster == me && matches!(label, Label::Pack { .. }) {
            self.mailbox.left_ends.extend(ends);
            self.mailbox.own_work.note_left(graph, me, held.iter().copied());
        }
        let mut addition = Addition {
            ends: match poster == me {
                true => held.clone(),
                false => self.mailbox.own_work.without_new(graph, me, &held),
            },
            has_copy: matches!(label, Label::Copy { .. }),
            question,
            told: told.map(|removals| Digest::of_set(removals.iter().copied()).0),
        };
        let is_other = |key: &Key| *key != me && roster.standing(*key).is_some();
        let excluded = long_work::excluded_among(self.replica, ends);
        let Mailbox { coverage, lost_work, long_work, outsiders_served_at, .. } =
            &mut *self.mailbox;
        let own =
            Vec::from_iter(addition.ends.iter().copied().filter(|&it| graph.author(it) == me));
        if let Some(told) = addition.told
            && (is_member || poster == me)
            && colleagues(self.replica).all(|key| audience.position(key).is_some())
        {
            coverage.stated = Some((serial, told));
        }
        // The user's own parcels always count, or a repair would be posted for ever.
        if (is_member || poster == me) && coverage.is_standing(serial, grounds) {
            let reached = Vec::from_iter(grounds.reached.keys(audience));
            for key in served
                .keys(audience)
                .filter(|&key| is_other(&key) || key != me && ledger.names(key))
            {
                let recipient = coverage.recipients.entry(key).or_default();
                let is_doubted = poster != me && recipient.doubts.contains(&poster);
                if is_doubted || grounds.read_through < recipient.reported_at {
                    continue;
                }
                if poster != me {
                    lost_work.note_left(key, ends);
                }
                long_work.note_held(key, &excluded);
                // Only the user can answer for a parcel of hers that has failed them.
                let is_for_user = poster != me && recipient.doubts.contains(&me);
                addition.question = if is_for_user { Question::Open } else { question };
                recipient.addressed.add(graph, &addition);
                recipient.has_had_copy |= addition.has_copy;
                if reached.binary_search(&key).is_ok() {
                    let is_new = |&op: &_| !recipient.reachable.operations.contains(graph, op);
                    if poster != me && own.iter().any(is_new) {
                        recipient.stand_in = Some(poster);
                    }
                    recipient.reachable.add(graph, &addition);
                }
                coverage.rely_on((poster != me).then_some(poster), serial, grounds);
                if let Some(removals) = told.filter(|_| poster == me && roster.role(key).is_some())
                {
                    coverage.announced_by_user.clone_from(removals);
                }
            }
        }
        if is_other(&poster) {
            long_work.note_held(poster, &excluded);
            let recipient = coverage.recipients.entry(poster).or_default();
            // A former member who posts must be told their standing, however long ago they left.
            outsiders_served_at.take_if(|_| !recipient.has_addressed_user);
            (recipient.has_addressed_user, addition.has_copy) = (true, true);
            (addition.ends, addition.question) = (held, question);
            let Recipient { reported, reachable, addressed, .. } = recipient;
            [reported, reachable, addressed].into_iter().for_each(|it| it.add(graph, &addition));
        }
    }

    /// A parcel did not bring these operations, as it should have. The fault may be the hub's, but a
    /// doubt costs an honest poster nothing.
    fn note_failure(&mut self, poster: Key, lacking: Vec<Name>) {
        if self.replica.is_worth_dialling(poster) {
            self.mailbox.repair.doubt(poster);
            self.mailbox.awaited.note(poster, &lacking);
            self.mailbox.repair.note_missing(lacking);
        } else {
            self.pass_over(poster);
        }
    }

    /// The same for a parcel of which it is not even known what it should have brought.
    fn note_unreadable(&mut self, &Received { poster, serial, .. }: &Received) {
        self.mailbox.repair.doubt(poster);
        if self.replica.is_worth_dialling(poster) {
            self.mailbox.gap.note_unreadable(poster, serial);
            self.mailbox.repair.note_unknown_loss();
        }
    }

    /// The user's own parcels serve them too, after a disk has been lost or restored.
    fn serves_user(&self, poster: Key, served: &Served, contents: &Unsealed) -> bool {
        let me = self.replica.owner();
        poster == me || served.keys(&contents.audience).any(|key| key == me)
    }

    fn is_member(&self, key: Key) -> bool {
        !self.replica.dossier().graph().ledger().is_empty()
            && self.replica.access(key) == Access::Member
    }

    fn knows(&self, removals: &[OpId]) -> bool {
        removals::are_known(self.replica.dossier().permissions(), removals)
    }

    pub fn lacking(&self, names: &[Name]) -> Vec<Name> {
        let graph = self.replica.dossier().graph();
        names.iter().copied().filter(|name| graph.locate(name).is_none()).collect()
    }
}

fn named_removals(parcel: &Received) -> &[OpId] {
    match parcel.contents.as_ref().map(|contents| &contents.label) {
        Some(Label::Notices { removals, .. } | Label::Pack { removals, .. }) => removals,
        _ => &[],
    }
}
