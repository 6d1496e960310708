//! What the slow requests about one dossier wait for. Each dossier has its own, so that nothing in
//! one can hold up a request about another.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, PoisonError, Weak},
};

use tideline_core::OpId;
use tideline_node::Error;
use tokio::sync::{Semaphore, oneshot};

use crate::{Problem, content::documents::backlog::Backlog};

/// How many pieces of slow work one queue runs at once. Each keeps a version of a dossier in memory,
/// and a limit that is well above the number of cores lets a quick view pass slow ones.
const CONCURRENT_VIEWS: usize = 16;

/// The queue of each dossier that has a request under way.
#[derive(Clone, Default)]
pub(crate) struct Queues(Arc<Mutex<BTreeMap<OpId, Weak<Queue>>>>);

pub(crate) struct Queue {
    views: Arc<Semaphore>,
    /// Held from planning on a copy until the plan is signed.
    pub planning: tokio::sync::Mutex<()>,
    pub backlog: Backlog,
}

impl Queues {
    pub fn of(&self, dossier: OpId) -> Arc<Queue> {
        let mut queues = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        queues.retain(|_, queue| queue.strong_count() > 0);
        let queue = queues.get(&dossier).and_then(Weak::upgrade).unwrap_or_default();
        queues.insert(dossier, Arc::downgrade(&queue));
        queue
    }
}

impl Default for Queue {
    fn default() -> Self {
        let views = Arc::new(Semaphore::new(CONCURRENT_VIEWS));
        Self { views, planning: Default::default(), backlog: Backlog::default() }
    }
}

impl Queue {
    /// Runs slow work on a thread of its own. It keeps its place until it ends, even if whoever
    /// asked for it has gone.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let (answer, answered) = oneshot::channel();
        self.run_boxed(Box::new(move || _ = answer.send(work()))).await?;
        answered.await.map_err(Problem::unexpected)
    }

    /// Not generic, or each of hundreds of callers would be given its own copy of the runtime's code.
    async fn run_boxed(self: &Arc<Self>, work: Box<dyn FnOnce() + Send>) -> Result<(), Problem> {
        let permit = self.views.clone().acquire_owned().await.map_err(Problem::unexpected)?;
        let place = (permit, self.clone());
        let work = move || {
            let _until_done = place;
            work();
        };
        let Err(error) = tokio::task::spawn_blocking(work).await else { return Ok(()) };
        let otherwise = Problem::unexpected(&error);
        // Work on a copy that has lost a page of its snapshot is unwound with the reason.
        let reason = error.try_into_panic().ok().and_then(|it| it.downcast::<Error>().ok());
        Err(reason.map_or(otherwise, |it| (*it).into()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use super::*;

    #[tokio::test]
    async fn work_that_meets_a_lost_page_says_so_and_speaks_of_no_panic() {
        let unwind = || std::panic::resume_unwind(Box::new(Error::Reloading));
        let outcome = Queues::default().of(OpId([1; 32])).run::<()>(unwind).await;
        assert_eq!(outcome.unwrap_err().cause, Problem::from(Error::Reloading).cause);
    }

    #[tokio::test]
    async fn a_dossier_whose_requests_all_hang_holds_up_no_other() {
        let (queues, gate) = (Queues::default(), Arc::new(RwLock::new(())));
        let (open, opened) = std::sync::mpsc::channel::<()>();
        let (keeper, (shut, is_shut)) = (gate.clone(), tokio::sync::oneshot::channel());
        std::thread::spawn(move || {
            let _shut = (keeper.write(), shut.send(()));
            opened.recv()
        });
        is_shut.await.unwrap();
        let slow = queues.of(OpId([1; 32]));
        let _planning = slow.planning.lock().await;
        for _ in 0..2 * CONCURRENT_VIEWS {
            let (slow, gate) = (slow.clone(), gate.clone());
            tokio::spawn(async move { slow.run(move || drop(gate.read())).await });
        }
        while slow.views.available_permits() > 0 {
            tokio::task::yield_now().await;
        }

        assert!(queues.of(OpId([1; 32])).planning.try_lock().is_err());
        let other = queues.of(OpId([2; 32]));
        assert!(other.planning.try_lock().is_ok() && other.views.available_permits() > 0);
        assert!(other.run(|| ()).await.is_ok());
        drop(open);
    }
}
