//! Taking in one parcel: admitting its pack at its poster's expense, and noting what its label says.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Digest, Key, OpId, Permissions,
    graph::{Cut, Name},
    rule::{Removal, Standing},
};
use tideline_sync::{Access, Disk, Millis, Rejection, Replica};

use crate::{
    Mailbox, VisitError,
    coverage::{Addition, Question, Recipient},
    duty::Carrier,
    gap::{Answer, Assurance},
    label::{Label, Report, Served},
    limits, long_work,
    mailbox::colleagues,
    own_work, removals,
    sealer::{Body, BodyKey, Received, Unsealed},
    shared_cut::{Merger, SharedCut},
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
    /// The body of a parcel or its parts, if the first must be fetched before the parcel can be taken.
    pub fn wanted_bodies(&self, parcel: &Received) -> Vec<BodyKey> {
        let Some(contents) = parcel.contents.as_ref().filter(|_| !self.passes_over(parcel)) else {
            return Vec::new();
        };
        let absent = contents.body.pieces().into_iter().map_while(|it| match it {
            Body::Absent(key) => Some(*key),
            _ => None,
        });
        let absent = Vec::from_iter(absent);
        let is_wanted = !absent.is_empty()
            && match &contents.label {
                Label::Notices { removals, .. } => !self.knows(removals),
                Label::Bare { removals } => self.knows(removals) && !self.has_applied(removals),
                Label::Pack { served, .. } => {
                    self.serves_user(parcel.poster, served, contents) && self.brings_news(parcel)
                }
                Label::Copy { .. } | Label::Report(_) => false,
            };
        if is_wanted { absent } else { Vec::new() }
    }

    /// Readies a parcel whose parts are wanted, by passing over those that an interrupted visit has taken. Only a newcomer to
    /// the mailbox follows parts, and only of a few parcels, whose serials are kept in `followed`.
    pub fn begin_parts(&self, parcel: &mut Received, followed: &mut BTreeSet<Serial>) {
        if !parcel.has_parts() || self.wanted_bodies(parcel).is_empty() {
            return;
        }
        followed.insert(parcel.serial);
        let Some(Unsealed { body, .. }) = &mut parcel.contents else { return };
        match body {
            Body::Parts(parts)
                if !self.mailbox.own_work.has_begun()
                    && followed.len() <= limits::FOLLOWED_SHELVES =>
            {
                let held = self.replica.dossier().graph().end().0;
                let taken = parts.iter().position(|it| it.0 == held).map_or(0, |it| it + 1);
                parts.drain(..taken.min(parts.len() - 1));
            }
            _ => *body = Body::Bad,
        }
    }

    /// Takes the next part of a parcel, and says whether it did. The last, or one that fails, is left as the parcel's body.
    pub fn take_part(&mut self, parcel: &mut Received) -> bool {
        let (poster, may_take) =
            (parcel.poster, self.needs_pack(parcel) && !self.lacks_removals(parcel));
        let Some(Unsealed { body, .. }) = &mut parcel.contents else { return false };
        let Body::Parts(parts) = body else { return false };
        let Some((_, mut part)) = parts.pop_front().filter(|_| may_take) else { return false };
        part.unpack(self.replica.dossier().id());
        let (is_start, is_source) = self.source(poster);
        let is_taken = matches!(&part, Body::Checked(frame) if !parts.is_empty()
            && self.replica.take_posted_pack(poster, frame, true, is_source, self.now).is_ok());
        match is_taken {
            true => self.mailbox.sources.extend(is_start.then_some(poster)),
            false => *body = part,
        }
        is_taken
    }

    /// Whether the copy is empty, and whether a poster is trusted with the rest of it.
    fn source(&self, poster: Key) -> (bool, bool) {
        let is_start = self.replica.dossier().graph().ledger().is_empty();
        (is_start, is_start || self.mailbox.sources.contains(&poster))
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
    pub fn brings_news(&self, parcel: &Received) -> bool {
        let graph = self.replica.dossier().graph();
        parcel.holds_pack()
            && parcel.contents.as_ref().is_some_and(|it| it.held_ends(graph).is_none())
    }

    fn passes_over(&self, parcel: &Received) -> bool {
        self.mailbox.shuns(self.replica, parcel.poster) && !self.mailbox.spared.wants(parcel.ends())
    }

    /// Checks the bodies of notices that were passed over as known, and are not.
    pub fn unpack_notices<'p>(&self, parcels: impl Iterator<Item = &'p mut Received>) {
        for parcel in parcels.filter(|it| it.holds_notices() && self.lacks_removals(it)) {
            parcel.contents.iter_mut().for_each(|it| it.body.unpack(self.replica.dossier().id()));
        }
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
            let (Label::Pack { removals, is_needed: true, .. }, Body::Checked(frame)) =
                (label, body)
            else {
                return None;
            };
            (self.knows(removals) && self.brings_news(parcel)).then_some((parcel.poster, frame))
        };
        let packs = parcels.filter(|parcel| parcel.holds_pack()).take(limits::JOINED_PACKS);
        let packs = Vec::from_iter(packs.map_while(ready));
        self.replica.take_posted_together(packs, self.now)
    }

    /// Takes a member's needed pack, and notes nothing of its label. Says whether that pack is now here.
    pub fn take_ahead(&mut self, mut parcel: Received) -> bool {
        let may_take = self.replica.is_complete()
            && !self.replica.is_damaged()
            && self.is_member(parcel.poster)
            && !self.lacks_removals(&parcel);
        if !may_take || !self.brings_news(&parcel) {
            return may_take;
        }
        let Some(Unsealed { label: Label::Pack { is_needed: true, .. }, body, .. }) =
            &mut parcel.contents
        else {
            return false;
        };
        body.unpack(self.replica.dossier().id());
        matches!(body, Body::Checked(frame)
            if self.replica.take_posted_pack(parcel.poster, frame, true, false, self.now).is_ok())
    }

    /// Whether a parcel is a pack that may be taken only thanks to a notice.
    pub fn rests_on_notices(&self, parcel: &Received) -> bool {
        parcel.holds_pack() && !self.has_applied(named_removals(parcel))
    }

    fn has_applied(&self, removals: &[OpId]) -> bool {
        removals.iter().all(|&id| self.replica.dossier().graph().ledger().find(id).is_some())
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
        // Such a parcel is taken out of its turn.
        if self.is_member(poster) && !parcel.holds_bare() {
            let (old, goes_on) = (self.mailbox.carrier, contents.grounds.goes_on);
            self.mailbox.carrier = Carrier::after(old, poster, goes_on, self.now_s);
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
            Label::Bare { .. } => {
                if let Body::Checked(frame) = &contents.body {
                    self.replica.take_posted_notices([frame], &[], self.now);
                }
            }
            Label::Pack { served, ends, removals, is_needed, .. } => {
                if poster == self.replica.owner() {
                    let graph = self.replica.dossier().graph();
                    self.mailbox.shelf.note_pack(graph, ends, contents.as_part, self.now_s);
                }
                let is_served = self.serves_user(poster, served, contents);
                let body = if self.knows(removals) { &contents.body } else { &Body::Bad };
                let is_needed = *is_needed || is_served && self.replica.has_lost_work_like(ends);
                self.take_pack(parcel, body, ends, (is_needed, is_served))?;
                // A member who has not heard of the removal may count on a former member's parcel.
                if is_served && !self.is_member(poster) && self.brings_news(parcel) {
                    self.mailbox.spared.note(parcel.serial);
                }
            }
            Label::Copy { served, tips, assurance } => {
                let (lacking, read_through) = (self.lacking(tips), contents.grounds.read_through);
                let is_for_user =
                    poster != self.replica.owner() && self.serves_user(poster, served, contents);
                if lacking.is_empty() && self.is_member(poster) {
                    is_whole = is_for_user;
                    let answer = Answer { poster, read_through, assurance: *assurance };
                    self.mailbox.gap.note_answer(answer, self.replica);
                    self.mailbox.matched.insert(poster, parcel.serial);
                    if *assurance == Assurance::Gapless {
                        (self.mailbox.is_answered, self.mailbox.unvouched_through) = (true, 0);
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
        parcel @ &Received { poster, serial, .. }: &Received,
        body: &Body,
        ends: &[Name],
        (is_needed, is_served): (bool, bool),
    ) -> Result<(), VisitError> {
        if !self.brings_news(parcel) || self.mailbox.shuns(self.replica, poster) {
            return Ok(());
        }
        let (is_start, is_source) = self.source(poster);
        let is_relied_on = is_served && self.is_member(poster);
        let outcome = match body {
            Body::Checked(frame) => {
                let is_needed = is_needed || is_relied_on && self.mailbox.spared.is_wanted;
                self.replica.take_posted_pack(poster, frame, is_needed, is_source, self.now)
            }
            Body::Absent(_) | Body::Packed(_) | Body::Parts(_) | Body::Bad => {
                Err(Rejection::Unusable)
            }
        };
        let lacking = if self.brings_news(parcel) { self.lacking(ends) } else { Vec::new() };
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
            if report.doubts.contains(&me) {
                mailbox.generation = mailbox.generation.wrapping_add(1);
                mailbox.shelf = Default::default();
            }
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
            Label::Bare { .. } | Label::Report(_) => return,
        };
        let question = match *label {
            Label::Copy { assurance, .. } if assurance == Assurance::Gapless || poster == me => {
                Question::after_answer(assurance)
            }
            _ => Question::Open,
        };
        let all = contents.held_ends(graph);
        let held: Vec<_> = match all {
            Some(all) => ends.iter().zip(all.iter().copied()).collect(),
            None => ends.iter().filter_map(|name| Some((name, graph.locate(name)?))).collect(),
        };
        if poster == me && matches!(label, Label::Pack { .. }) {
            self.mailbox.left_ends.extend(ends);
            self.mailbox.own_work.note_left(graph, me, held.iter().map(|it| it.1));
        }
        let held = graph.cut_of_named(held);
        let operations = match poster == me {
            true => held.clone(),
            false => self.mailbox.own_work.without_new(graph, me, held.clone()),
        };
        let mut addition = Addition {
            operations: Merger::new(operations),
            has_copy: matches!(label, Label::Copy { .. }),
            question,
            told: told.map(|removals| Digest::of_set(removals.iter().copied()).0),
        };
        let is_other = |key: &Key| *key != me && roster.standing(*key).is_some();
        let is_all_needed = all.is_some() && self.replica.essentials().covers(&held);
        let excluded =
            long_work::excluded_among(self.replica, if is_all_needed { &[] } else { ends });
        let Mailbox { coverage, lost_work, long_work, outsiders_served_at, .. } =
            &mut *self.mailbox;
        let own = own_work::branches(graph, me)
            .filter_map(|it| addition.operations.operations().last(graph, it));
        let own = Vec::from_iter(own);
        if let Some(told) = addition.told
            && (is_member || poster == me)
            && colleagues(self.replica).all(|key| audience.position(key).is_some())
        {
            coverage.stated = Some((serial, told));
        }
        // The user's own parcels always count, or a repair would be posted for ever.
        if (is_member || poster == me) && coverage.is_standing(serial, grounds) {
            let reached = Vec::from_iter(grounds.reached.keys(audience));
            let (mut floor, mut last_before) = (None::<Cut>, SharedCut::default());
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
                let before = &recipient.reachable.operations;
                if !before.is(&last_before) {
                    floor.get_or_insert_with(|| Cut::clone(before)).intersect(before);
                    last_before = before.if_shared().unwrap_or(last_before);
                }
                recipient.addressed.add(&mut addition);
                recipient.has_had_copy |= addition.has_copy;
                if reached.binary_search(&key).is_ok() {
                    let is_new = |&op: &_| !recipient.reachable.operations.contains(graph, op);
                    if poster != me && own.iter().any(is_new) {
                        recipient.stand_in = Some(poster);
                    }
                    recipient.reachable.add(&mut addition);
                }
                if let Some(removals) = told.filter(|_| poster == me && roster.role(key).is_some())
                {
                    coverage.announced_by_user.clone_from(removals);
                }
            }
            if let Some(floor) = floor {
                coverage.rely_on((poster != me).then_some(poster), serial, grounds, floor);
            }
        }
        if is_other(&poster) {
            long_work.note_held(poster, &excluded);
            let recipient = coverage.recipients.entry(poster).or_default();
            // A former member who posts must be told their standing, however long ago they left.
            outsiders_served_at.take_if(|_| !recipient.has_addressed_user);
            (recipient.has_addressed_user, addition.has_copy) = (true, true);
            (addition.operations, addition.question) = (Merger::new(held), question);
            let Recipient { reported, reachable, addressed, .. } = recipient;
            [reported, reachable, addressed].into_iter().for_each(|it| it.add(&mut addition));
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
