//! Acting on what the replica has to tell, and passing it on to watchers.

use std::sync::Arc;

use tideline_core::Key;

use super::open::{Event, OpenDossier};
use crate::network::send_queues::SendQueues;

impl OpenDossier {
    /// Passes on what the replica has to tell.
    pub(crate) fn publish(&mut self) {
        let (mut is_outdated, mut has_permissions) = (false, false);
        let (mut has_news, mut has_notices, mut is_inventory_due) = (false, false, false);
        while let Some(event) = self.next_event() {
            has_news |= matches!(
                event,
                tideline_sync::Event::Updated(_) | tideline_sync::Event::NoticesChanged
            );
            let event = match event {
                tideline_sync::Event::Updated(update) => {
                    is_outdated |= update.permissions || update.catalogue;
                    has_permissions |= update.permissions;
                    self.set_aside.handle_update(update.permissions, self.peer.now());
                    Event::Updated(Arc::new(update))
                }
                tideline_sync::Event::Presence(from, bytes) => Event::Presence { from, bytes },
                tideline_sync::Event::NoticesChanged => {
                    self.notice_records.outdate(self.peer.now());
                    (is_outdated, has_notices) = (true, true);
                    Event::Sync
                }
                tideline_sync::Event::InventoryChanged => {
                    self.damage_records.outdate_inventory();
                    (is_outdated, has_news, is_inventory_due) = (true, true, true);
                    Event::Sync
                }
                tideline_sync::Event::SetAsideWanted(peer) => {
                    self.offer_set_aside(peer);
                    continue;
                }
                tideline_sync::Event::WorkLeftBehind(who) => {
                    super::left_behind::note(&self.records(), who);
                    Event::Sync
                }
                tideline_sync::Event::QuotasSpent => {
                    self.save_quotas();
                    continue;
                }
                tideline_sync::Event::CutOff(peer) => {
                    self.send_queues.get(&peer).inspect(|queues| queues.withdraw());
                    Event::Sync
                }
                tideline_sync::Event::Dismissed(peer) => {
                    self.send_queues.remove(&peer).inspect(SendQueues::close);
                    Event::Sync
                }
                tideline_sync::Event::Completed => {
                    self.damage_records.outdate_inventory();
                    (is_outdated, is_inventory_due) = (true, true);
                    self.begin_matched(false);
                    if let Err(error) = self.forget_incompleteness() {
                        tracing::warn!(%error, "the next sync will have to confirm the first copy");
                    }
                    Event::Sync
                }
            };
            // It is no failure that nobody is watching.
            _ = self.events.send(event);
        }
        if has_permissions || has_notices {
            // Word goes on at once. The log has what is ours, and the other records take a dozen syncs.
            // But text goes with it, which must wait for any bar that has come too.
            if !self.may_have_new_bars() {
                self.fill_lanes();
            }
            self.sender.is_pressed = true;
        }
        self.replica.list_changes(self.events.receiver_count() > 0);
        if (self.is_half_copy || self.is_unmatched())
            && self.replica.peers().any(|it| self.replica.has_shown_the_same(it))
        {
            self.note_rest_of_copy();
        }
        self.review_short_backup();
        self.note_synced(|open| open.replica.peers().any(|it| open.replica.has_shown_the_same(it)));
        if has_permissions || is_inventory_due {
            // The inventory must not list a notice that a crash could still lose.
            self.keep_notices();
        }
        if is_inventory_due {
            self.damage_records.save_inventory(&mut self.replica);
        }
        self.is_anchor_due |= has_permissions;
        self.damage_records.follow(&mut self.replica, has_permissions, self.peer.now());
        let is_damaged = self.replica.is_damaged();
        if std::mem::replace(&mut self.was_damaged, is_damaged) != is_damaged {
            is_outdated = true;
            // A loss among what is set aside changes the inventory, though the graph is the same.
            self.damage_records.outdate_inventory();
            self.damage_records.save_inventory(&mut self.replica);
            if is_damaged {
                self.mailboxes.note_damage();
                has_news = true;
            }
        }
        if is_outdated {
            self.review_bars();
            self.peer.set_summary(self.summary());
            self.note_hubs_in_use();
            self.tell_successors();
        }
        if has_news {
            self.peer.note_operations(self.dossier().id(), crate::Summary::count(&self.replica));
            self.note_news_for_hubs(has_permissions || has_notices);
        }
        if has_permissions && self.replica.needs_set_aside_work() {
            self.set_aside.bring_back_or_miss(&mut self.replica, self.peer.now());
            self.publish();
        }
    }

    /// The replica's next event. Once it has told all, the user's second endorsement of a charter is
    /// signed if it is due, so that it leaves with the answer to whatever brought the adoption.
    fn next_event(&mut self) -> Option<tideline_sync::Event> {
        let event = self.replica.poll_event().or_else(|| {
            self.endorse_adoption();
            self.replica.poll_event()
        })?;
        let has_permissions = match &event {
            tideline_sync::Event::Updated(update) => update.permissions,
            other => *other == tideline_sync::Event::Completed,
        };
        self.may_owe_endorsement |= has_permissions;
        if has_permissions || event == tideline_sync::Event::NoticesChanged {
            self.heed_waiting_notices();
        }
        Some(event)
    }

    fn endorse_adoption(&mut self) {
        let is_held_up = self.replica.disk().is_full || self.replica.is_damaged();
        if !is_held_up && std::mem::take(&mut self.may_owe_endorsement) {
            let now = self.peer.now();
            if let Err(error) = self.replica.endorse_adoption(crate::peer::unix_seconds(), now) {
                tracing::warn!(%error, "the endorsement of a new charter could not be saved");
                self.may_owe_endorsement = self.replica.disk().is_full;
            }
        }
    }

    /// Loads the work that is set aside, and begins the sync afresh with a member who has lost it.
    fn offer_set_aside(&mut self, peer: Key) {
        let now = self.peer.now();
        match self.set_aside.bring_back_to_serve(&mut self.replica, now) {
            Ok(()) => self.replica.resync(peer, now),
            Err(error) => {
                tracing::warn!(%error, "work that a colleague has lost could not be read")
            }
        }
    }
}
