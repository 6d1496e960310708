//! Whom a replica serves, going by the permission operations that it has applied or holds as notices.

use tideline_core::{
    Key,
    rule::{Removal, Roster, Standing},
};

use crate::{Access, Disk, Event, Millis, Notice, Replica};

impl<D: Disk> Replica<D> {
    /// How a peer is treated.
    pub fn access(&self, peer: Key) -> Access {
        // With no roster there is nothing to give away. Any later, and damage would open the door.
        let is_believed = self.dossier.graph().ledger().is_empty();
        let is_member = is_believed || self.outlook.enforced(&self.dossier).is_member(peer);
        if is_member && !self.is_barred(peer) { Access::Member } else { Access::Outsider }
    }

    /// Whether to dial someone unasked, which shows them where this laptop is. Someone whose removal
    /// is contestable may hold the other half of a duel, and if they won it they would never dial us.
    pub fn is_worth_dialling(&self, who: Key) -> bool {
        let standing = self.outlook.enforced(&self.dossier).roster.standing(who);
        self.access(who) == Access::Member
            || standing == Some(Standing::Removed(Removal::Contestable))
    }

    /// The roster as it will be if the permission operations that are held are applied.
    pub fn outlook(&self) -> &Roster {
        self.outlook.expected(&self.dossier).roster
    }

    /// Whether the user is a member, whom the notices that are held would remove.
    pub fn is_removal_expected(&self) -> bool {
        self.dossier.roster().role(self.signer.key()).is_some()
            && !self.outlook.expected(&self.dossier).is_member(self.signer.key())
    }

    /// Whether the user's removal is contestable, but the notices that are held make it final. Those
    /// can never be applied here if they follow text that the user may not read.
    pub fn is_removal_confirmed(&self) -> bool {
        let me = self.signer.key();
        self.dossier.roster().standing(me) == Some(Standing::Removed(Removal::Contestable))
            && self.outlook().standing(me) == Some(Standing::Removed(Removal::Final))
    }

    /// The members who are not served, because of an admin's notice whose content has not come.
    pub fn suspended(&self) -> impl Iterator<Item = Key> {
        let members = self.dossier.roster().members().map(|(who, _)| who);
        members.filter(|&who| !self.outlook.enforced(&self.dossier).is_member(who))
    }

    /// The permission operations that are held ahead of their content, ancestors first.
    pub fn notices(&self) -> &[Notice] {
        self.outlook.notices()
    }

    /// The notices that are held, if they remove anyone. They may never be applied, so a host keeps
    /// these bytes for [`Replica::recall_notices`]. Otherwise a restart would serve their subject
    /// again, or leave the user unwarned.
    pub fn notices_to_keep(&self) -> Option<Vec<u8>> {
        let warns_user = self.is_removal_expected() || self.is_removal_confirmed();
        (warns_user || self.suspended().next().is_some()).then(|| self.outlook.encode())
    }

    /// Holds notices that were kept, if their signatures are good.
    pub fn recall_notices(&mut self, kept: &[u8], now: Millis) {
        if self.outlook.recall(&self.dossier, self.signer.key(), kept).is_ok() {
            self.review_access(now);
        }
    }

    /// Decides the notices afresh, and has every session act on the result.
    pub(crate) fn review_access(&mut self, now: Millis) {
        let had_notices = !self.outlook.notices().is_empty();
        self.outlook.review(&self.dossier);
        if had_notices {
            self.events.push_back(Event::NoticesChanged);
        }
        for peer in Vec::from_iter(self.peers()) {
            let (access, request) = (self.access(peer), self.request_for(peer));
            let is_reversed = self.with_session(peer, now, |session, local| {
                session.permissions_changed();
                (session.access() != access)
                    .then(|| session.reverse_access(local, request))
                    .is_some()
            });
            if is_reversed == Some(true) && access == Access::Outsider {
                self.events.push_back(Event::CutOff(peer));
            }
        }
    }
}
