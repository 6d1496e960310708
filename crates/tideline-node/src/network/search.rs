//! Looking for anyone at all, for the dossiers that have nobody.
//!
//! Without a hub, nothing says which of 300 members is online, and dialling a few at a time can take
//! a minute. So once on each network a lonely peer *sweeps*: it gives every member one short dial, in
//! batches that grow, and stops as soon as someone answers. After that it keeps up short dials to the
//! few who answered last, since a router can come back online with no sign on this machine.

use std::{collections::BTreeSet, time::Instant};

use rand::seq::IteratorRandom;
use tideline_core::Key;

use crate::{Summary, limits, peer::State};

#[derive(Default)]
pub(super) struct Search {
    /// When the sweep's last batch began, and how large it was.
    last_batch: Option<(Instant, usize)>,
}

impl Search {
    /// Whom to give a short dial now, on behalf of the `lonely` dossiers.
    pub fn next_dials(&mut self, state: &State, lonely: &[&Summary], has_hub: bool) -> Vec<Key> {
        // The likely are given time to answer first. So is a hub's roll call, which costs far less.
        let delay = if has_hub { limits::SWEEP_DELAY_WITH_HUB } else { limits::SWEEP_PAUSE };
        if lonely.is_empty() || state.network_since.is_some_and(|since| since.elapsed() < delay) {
            self.last_batch = None;
            return Vec::new();
        }
        let contact = |key: &Key| state.contacts.get(key);
        let is_idle = |key: &Key| contact(key).is_none_or(|it| it.dialling_since.is_none());
        let is_untried = |key: &Key| contact(key).is_none_or(|it| it.failures.is_none());

        let is_wanted = |&key: &Key| lonely.iter().any(|summary| summary.is_member(key));
        let likely = state.book.likely_to_answer().filter(is_wanted).take(limits::KEPT_TRYING);
        let mut dials = Vec::from_iter(likely.filter(is_idle));

        if self.last_batch.is_none_or(|(began, _)| began.elapsed() >= limits::SWEEP_PAUSE) {
            let size = self.last_batch.map_or(limits::SWEEP_FIRST_BATCH, |(_, last)| 3 * last);
            let size = size.min(limits::SWEEP_LARGEST_BATCH);
            let members = BTreeSet::from_iter(lonely.iter().flat_map(|it| &it.members).copied());
            let untried = members.into_iter().filter(|&key| state.book.knows(key));
            dials.extend(
                untried.filter(is_idle).filter(is_untried).choose_multiple(&mut rand::rng(), size),
            );
            self.last_batch = Some((Instant::now(), size));
        }
        dials
    }
}
