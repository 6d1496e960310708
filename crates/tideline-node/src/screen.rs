//! The dossier on screen goes first, when a laptop comes back and is behind on all of them.
//!
//! | It gets | Because the others |
//! |---|---|
//! | The cores, for its load | Begin no load meanwhile, and then only one at a time |
//! | The line | Have their partners ask before sending a bulk |
//! | A core, for its packs and views | Let their own long frames and loads wait while it has one in hand |
//!
//! None of that may hold up a removal. Every wait is short and bounded, lanes and short frames never
//! wait, and a dossier whose partner [has news of permissions](crate::Summary::lacks_permissions_in)
//! loads ahead of the queue, which waits for it.

use std::time::Duration;

use tideline_core::OpId;
use tideline_store::record;
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, sleep_until, timeout},
};

use crate::{Error, Peer, limits};

/// Held while a long frame or a view of the dossier on screen is being worked on.
pub struct InHand {
    work: watch::Sender<Option<Instant>>,
    _until_dropped: watch::Receiver<Option<Instant>>,
}

impl Drop for InHand {
    fn drop(&mut self) {
        self.work.send_replace(Some(Instant::now()));
    }
}

impl Peer {
    /// The user is looking at this dossier: it is loaded now, kept open, synced first, and loaded
    /// ahead of time by [`Peer::resume`].
    pub fn focus(&self, id: OpId) -> Result<(), Error> {
        self.load_first(id)?;
        self.state().is_focus_current = true;
        if self.state().focus.replace(id) != Some(id) {
            _ = self.home().records().put(record::FOCUS, &id.0);
        }
        Ok(())
    }

    /// Starts loading the dossier that the user last looked at, and has it synced first.
    pub fn resume(&self) {
        let last = self.home().records().get(record::FOCUS).ok().flatten();
        if let Some(id) = last.and_then(|bytes| bytes.try_into().ok()).map(OpId)
            && self.load_first(id).is_ok()
        {
            self.state().focus.get_or_insert(id);
        }
    }

    pub(crate) fn is_on_screen(&self, id: OpId) -> bool {
        let state = self.state();
        state.is_focus_current && state.focus == Some(id)
    }

    /// Whether the user last looked at another dossier.
    pub(crate) fn is_behind_screen(&self, id: OpId) -> bool {
        self.state().focus.is_some_and(|it| it != id)
    }

    /// Loads a dossier, and keeps the network's loads from beginning meanwhile.
    fn load_first(&self, id: OpId) -> Result<(), Error> {
        let loads = self.0.loads.clone();
        let free = loads.available_permits() as u32;
        let (turns, (loading, loaded)) =
            (loads.try_acquire_many_owned(free), oneshot::channel::<()>());
        self.worker(id, loading)?;
        tokio::spawn(async move {
            _ = timeout(limits::SCREEN_HEAD_START, loaded).await;
            drop(turns);
        });
        Ok(())
    }

    /// Waits until the dossier on screen has loaded, if it is loading, but not for long.
    pub(crate) async fn let_screen_load(&self) {
        _ = timeout(limits::SCREEN_HEAD_START, self.0.loads.acquire()).await;
    }

    /// For how much longer `id` should give way, if another dossier is on screen and has only just
    /// found a partner on a new network, or has yet to.
    pub(crate) fn gives_way_for(&self, id: OpId) -> Option<Duration> {
        let state = self.state();
        let screen = state.dossiers.get(&state.focus.filter(|&it| it != id)?)?;
        let in_company = screen.streams.values().map(|it| it.since.elapsed()).max();
        let head_start = limits::SCREEN_CATCH_UP.checked_sub(in_company.unwrap_or_default())?;
        Some(head_start.min(limits::RETURN.checked_sub(state.network_since?.elapsed())?))
    }

    /// Has the other dossiers give way to some work on `id` until this is dropped, if that one is on screen.
    pub fn take_in_hand(&self, id: OpId) -> Option<InHand> {
        let is_focus = self.state().focus == Some(id);
        let work = &self.0.screen_work;
        is_focus.then(|| InHand { work: work.clone(), _until_dropped: work.subscribe() })
    }

    /// Waits until a long frame for `id` may be handled.
    pub(crate) async fn turn_for_long_frame(&self, id: OpId) -> Option<InHand> {
        let in_hand = self.take_in_hand(id);
        if in_hand.is_none() {
            self.let_screen_work_pass().await;
        }
        in_hand
    }

    /// Keeps a load from beginning while the screen has work in hand, and for as long as `id` gives way, while a
    /// removal is waiting for a load.
    pub(crate) async fn let_pressing_work_pass(&self, id: OpId) {
        let Some(patience) = self.gives_way_for(id) else {
            return self.let_screen_work_pass().await;
        };
        let passed = async {
            drop(self.0.pressing_loads.acquire().await);
            self.screen_at_rest().await;
        };
        if timeout(patience.min(limits::SCREEN_PATIENCE), passed).await.is_err() {
            let rest = limits::SCREEN_PATIENCE.saturating_sub(patience);
            _ = timeout(rest, self.screen_at_rest()).await;
        }
    }

    /// Waits while the screen has work in hand, if the laptop is returning, but not for long.
    async fn let_screen_work_pass(&self) {
        if self.state().network_since.is_some_and(|it| it.elapsed() < limits::RETURN) {
            _ = timeout(limits::SCREEN_PATIENCE, self.screen_at_rest()).await;
        }
    }

    async fn screen_at_rest(&self) {
        let work = &self.0.screen_work;
        loop {
            work.closed().await;
            let rested_at = work.borrow().map(|ended_at| ended_at + limits::SCREEN_REST);
            match rested_at.filter(|&it| Instant::now() < it) {
                Some(rested_at) => sleep_until(rested_at).await,
                None => return,
            }
        }
    }
}
