//! Ending background work by dropping something.

use std::{
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

/// How long a thread may doze before it looks at its lease again.
const NAP: Duration = Duration::from_millis(20);

/// Threads work for as long as this is kept. They are not joined: one may be stuck in a request to a
/// paused peer.
#[derive(Default)]
pub struct Lease(Arc<()>);

/// A thread's sight of its lease.
pub struct Tenure(Weak<()>);

impl Lease {
    pub fn spawn(&self, work: impl FnOnce(&Tenure) + Send + 'static) {
        let tenure = Tenure(Arc::downgrade(&self.0));
        thread::spawn(move || work(&tenure));
    }
}

impl Tenure {
    pub fn lasts(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// Sleeps, and says whether the lease still lasts.
    pub fn outlasts(&self, duration: Duration) -> bool {
        let started = std::time::Instant::now();
        while let Some(left) = duration.checked_sub(started.elapsed()).filter(|_| self.lasts()) {
            thread::sleep(left.min(NAP));
        }
        self.lasts()
    }
}
