//! How many *blind* dials there may be: to members who are neither present at a hub nor likely to answer.
//!
//! Nearly all of those lead to closed laptops, and each costs about five packets of 1,200 bytes. Hundreds
//! at once would fill a hotel's line just when the catch-up needs it. So they are few while there is a
//! better way to find someone. The few are still drawn at random, and a copy that may lack a removal
//! is never held to them, since the first to answer may be the removed. For the same reason, one partner
//! puts off the search only while the line is needed and the user writes nothing.

use std::time::Duration;

use tideline_net::Hub;

use crate::{Summary, limits};

/// What decides one dossier's ration.
pub(super) struct Prospects<'a> {
    /// How long this peer has been on its network.
    pub online_for: Duration,
    pub connected_members: usize,
    /// Whether some dossier is still catching up with a partner.
    pub is_line_in_use: bool,
    /// Whether the user has signed anything in this one since the peer came online.
    pub has_written: bool,
    /// Whether a member has answered before.
    pub has_likely_member: bool,
    /// Whether some hub is connected, or may soon be.
    pub has_hub: bool,
    pub connected_hubs: &'a [Hub],
}

impl Prospects<'_> {
    /// How many blind dials may be under way when this dossier begins another, if it is rationed.
    pub fn ration(&self, summary: &Summary) -> Option<usize> {
        let lists_hubs = !summary.hubs.is_empty();
        let head_start = match () {
            () if lists_hubs && self.has_hub => limits::SWEEP_DELAY_WITH_HUB,
            () if self.has_likely_member => limits::LIKELY_HEAD_START,
            () => Duration::ZERO,
        };
        let is_returning = self.online_for < limits::RETURN;
        // One alone may be the person whose removal this laptop has missed, and is sent what the user writes.
        let can_wait = is_returning && self.is_line_in_use && !self.has_written;
        let has_company = self.connected_members >= if can_wait { 1 } else { limits::MAIL_COMPANY };
        let has_better_way = if lists_hubs {
            summary.hubs.iter().all(|hub| self.connected_hubs.contains(hub))
                && (has_company || is_returning)
        } else {
            has_company && is_returning
        };
        match () {
            () if summary.is_withholding || summary.headcount() <= limits::FEW_MEMBERS => None,
            () if self.online_for < head_start => Some(0),
            () => has_better_way.then_some(limits::RATIONED_DIALS),
        }
    }
}
