//! Whom a replica serves. It goes by the access roster, which includes the notices that are held.

use std::collections::BTreeSet;

use tideline_core::{
    Action, Key, Notice, Role, VerifiedPack,
    codec::{Put, Reader},
    rule::{Removal, Standing},
};

use crate::{
    Access, Disk, Event, Millis, NoticeBudget, Replica, Showings, limits, notice::NoticeShare,
    session::Session,
};

impl<D: Disk> Replica<D> {
    /// How a peer is treated.
    pub fn access(&self, peer: Key) -> Access {
        // With no roster there is nothing to give away. Notices make one, and text may wait bare with them.
        let permissions = self.dossier.permissions();
        let is_member = permissions.ledger.is_empty() || permissions.roster.role(peer).is_some();
        let is_member = is_member && !self.soundness.barred_by_host().contains(&peer);
        if is_member && !self.is_barred(peer) { Access::Member } else { Access::Outsider }
    }

    /// Treats these people as outsiders, and no other members, because of what the host knows of another
    /// dossier. They are still heard, and told their standing, but are sent no text even once they have
    /// been removed. Says whether that is a change.
    pub fn bar(&mut self, people: BTreeSet<Key>, now: Millis) -> bool {
        let is_change = self.soundness.set_barred_by_host(people);
        if is_change {
            self.review_access(now);
        }
        is_change
    }

    /// What the user has agreed to show to removed trustees, if the host has said.
    pub fn showings(&self) -> Option<&Showings> {
        self.showings.as_ref()
    }

    /// Shows removed trustees these motions, and no others. A host that never calls this takes the
    /// user's vote for a motion as their agreement to show it.
    pub fn limit_showings(&mut self, showings: Showings) {
        self.showings = Some(showings);
        self.sessions.values_mut().for_each(Session::permissions_changed);
    }

    /// Whether to dial someone unasked, which shows them where this laptop is. Someone whose removal
    /// is contestable may hold the other half of a duel, and if they won it they would never dial us.
    pub fn is_worth_dialling(&self, who: Key) -> bool {
        let standing = self.dossier.permissions().roster.standing(who);
        self.access(who) == Access::Member
            || standing == Some(Standing::Removed(Removal::Contestable))
    }

    /// The permission operations that are held ahead of their content, ancestors first.
    pub fn notices(&self) -> &[Notice] {
        self.dossier.permissions().notices
    }

    /// The notices that are held, if there are any. They may never be applied, so a host keeps these
    /// bytes for [`Replica::recall_notices`]. Otherwise a restart would change who is served.
    pub fn notices_to_keep(&self) -> Option<Vec<u8>> {
        let mut kept = self.notices_to_keep_alone()?;
        self.encode_bare(&mut kept);
        Some(kept)
    }

    /// The same without the bare packs that wait with them, for a disk that has no room for those.
    pub fn notices_to_keep_alone(&self) -> Option<Vec<u8>> {
        let mut kept = Vec::new();
        kept.put_list(self.notices(), Notice::encode);
        (!self.notices().is_empty()).then_some(kept)
    }

    /// Holds notices that were kept, if their signatures are good.
    pub fn recall_notices(&mut self, kept: &[u8], now: Millis) {
        let from = &mut Reader::new(kept);
        let notices = from.list(usize::MAX, "notices", Notice::decode);
        if let Some(notices) = notices.ok().filter(|it| Notice::verify_all(self.dossier.id(), it)) {
            self.dossier.hold_notices(notices);
            self.notice_pacer.recall(self.dossier.permissions(), now);
            self.review_access(now);
            self.recall_bare(from, now);
        }
    }

    /// Holds and enforces a bundle's notices at any pace, unless a signature is bad. Says whether it did.
    pub fn import_notices(&mut self, notices: Vec<Notice>, now: Millis) -> bool {
        let are_genuine = Notice::verify_all(self.dossier.id(), &notices);
        if are_genuine && !notices.is_empty() {
            self.dossier.hold_notices(notices);
            self.events.push_back(Event::NoticesChanged);
            self.review_access(now);
        }
        are_genuine
    }

    /// Takes the removals in a member's pack for which the disk has no room as notices. A short pack has
    /// no preface for what it brings, and its sender may leave before the lane has told that.
    pub(crate) fn overhear_pack(&mut self, pack: &VerifiedPack, now: Millis) {
        let known = self.dossier.graph().ledger().len();
        if pack.size_bytes() as u64 > limits::OWN_REMOVALS_SIZE
            || pack.permission_ids().next().is_none()
        {
            return;
        }
        let Ok(batch) = self.dossier.stage(pack) else { return };
        let (graph, ledger) = (batch.graph(), batch.graph().ledger());
        // A demotion is a revocation and then a grant.
        let is_urgent = |&entry: &_| match ledger.get(entry).action {
            Action::Create(_) | Action::Grant { role: Role::Admin, .. } => false,
            Action::Grant { who, .. } => !ledger.revocations_of(who).is_empty(),
            _ => true,
        };
        let new = || ledger.entries().skip(known);
        let urgent = ledger.heads(new().filter(is_urgent));
        let is_needed =
            |&entry: &_| urgent.iter().any(|&it| it == entry || ledger.in_past(entry, it));
        let notices = new().filter(is_needed).filter_map(|it| Notice::of(graph, it)).collect();
        drop(batch);
        self.overhear_notices(notices, now);
    }

    /// Takes notices that came on no stream, from someone unknown, unless a signature is bad. Like a
    /// stream's, they are held only as far as live keys have signed them, and at those keys' pace.
    pub fn overhear_notices(&mut self, mut notices: Vec<Notice>, now: Millis) {
        let dossier = self.dossier.id();
        let ledger = self.dossier.permissions().ledger;
        notices.retain(|notice| ledger.find(notice.permission.id(dossier)).is_none());
        if notices.is_empty() || !Notice::verify_all(dossier, &notices) {
            return;
        }
        notices.into_iter().for_each(|it| self.overheard.insert(it.permission.id(dossier), it));
        loop {
            let permissions = self.dossier.permissions();
            let is_held = |id| permissions.ledger.find(id).is_some();
            let ready =
                self.overheard.take_ready(permissions, is_held, &mut self.notice_pacer, now);
            if ready.is_empty() {
                self.overheard.trim(permissions);
                break;
            }
            self.dossier.hold_notices(ready);
            self.events.push_back(Event::NoticesChanged);
            self.review_access(now);
        }
        if self.overheard.size_bytes() > limits::OVERHEARD_NOTICES_BYTES {
            self.overheard.clear();
        }
    }

    /// Takes a frame of notices, and acts at once on those that can be held.
    pub(crate) fn handle_notices(&mut self, peer: Key, notices: Vec<Notice>, now: Millis) {
        self.with_session(peer, now, |session, local| session.on_notices(local, notices));
        if self.hold_notices_from(peer, now) {
            self.review_access(now);
        }
        self.trim_waiting_notices(now);
    }

    /// Has the notices that wait here share their room with those of the host's other dossiers.
    pub fn share_notice_budget(&mut self, budget: NoticeBudget) {
        self.notice_share = NoticeShare::of(budget);
    }

    /// A limit for each stream is not enough, since an admin can appoint any number of members.
    fn trim_waiting_notices(&mut self, now: Millis) {
        while self.notice_share.is_exceeded_by(self.waiting_notice_bytes())
            && let Some(fullest) =
                self.sessions.values_mut().max_by_key(|it| it.waiting_notice_bytes())
        {
            fullest.drop_waiting_notices();
        }
        if self.notice_share.is_claimed() {
            self.notice_pacer.retry_at.get_or_insert(now + limits::NOTICE_RETRY);
        }
    }

    /// The size of the notices that wait with all the streams, for their past or their pace.
    pub fn waiting_notice_bytes(&self) -> usize {
        self.sessions.values().map(Session::waiting_notice_bytes).sum()
    }

    /// Tells the partners who have asked which notices are held here, and so who is to send the rest.
    pub(crate) fn answer_questions(&mut self, now: Millis) {
        let askers = self.sessions.values().filter(|session| session.question.due().is_some());
        for peer in Vec::from_iter(askers.map(|session| session.peer)) {
            let members = self.sessions.values().filter(|it| it.access() == Access::Member);
            let coming = Vec::from_iter(members.filter_map(|session| session.question.awaited()));
            self.with_session(peer, now, |session, local| session.answer_question(local, &coming));
        }
    }

    /// If it is time, holds the notices that are no longer over their pace, and drops those that are
    /// now over this dossier's share.
    pub(crate) fn retry_notices(&mut self, now: Millis) {
        if self.notice_pacer.retry_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        if Vec::from_iter(self.peers()).into_iter().any(|it| self.hold_notices_from(it, now)) {
            self.review_access(now);
        }
        self.trim_waiting_notices(now);
    }

    /// Has every session act on the access roster, which may have changed.
    pub(crate) fn review_access(&mut self, now: Millis) {
        self.review_sessions(false, now);
    }

    /// As [`Replica::review_access`]. The sessions with members begin afresh if more may be sent than
    /// before, or if they `must_restart` anyway.
    pub(crate) fn review_sessions(&mut self, must_restart: bool, now: Millis) {
        self.notice_pacer.review(self.dossier.permissions());
        self.sessions.values_mut().for_each(Session::permissions_changed);
        let peers = Vec::from_iter(self.peers());
        while peers.iter().any(|&peer| self.hold_notices_from(peer, now)) {}
        self.announced.review(self.dossier.permissions(), now);
        let is_restart_due = self.review_soundness() || must_restart;
        for peer in peers {
            let (access, request) = (self.access(peer), self.request_for(peer));
            let is_reversed = self.with_session(peer, now, |session, local| {
                let is_reversed = session.access() != access;
                if is_reversed {
                    session.reverse_access(local, request);
                } else if is_restart_due && access == Access::Member {
                    session.restart(local, request);
                }
                is_reversed
            });
            if is_reversed == Some(true) && access == Access::Outsider {
                self.events.push_back(Event::CutOff(peer));
            }
        }
    }

    /// Holds what is ready in one stream's inbox, which may make more keys live and so more notices
    /// ready. Says whether anything was.
    fn hold_notices_from(&mut self, peer: Key, now: Millis) -> bool {
        let (mut pacer, mut is_news) = (std::mem::take(&mut self.notice_pacer), false);
        while let Some(ready) =
            self.with_session(peer, now, |it, local| it.take_notices(local, &mut pacer)).flatten()
        {
            self.dossier.hold_notices(ready);
            self.sessions.values_mut().for_each(Session::permissions_changed);
            is_news = true;
        }
        self.notice_pacer = pacer;
        self.events.extend(is_news.then_some(Event::NoticesChanged));
        is_news
    }
}
