//! The snapshot on the disk, which an open dossier goes on reading.

use std::{fmt, ops::Range, sync::Arc, thread};

use tideline_core::{Dossier, OpId, Restore, SnapshotSource};
use tideline_platform::memory::make_room;
use tideline_store::{LargeValue, Records, record};
use tideline_sync::Loader;
use tokio::runtime::Handle;

use super::worker::Worker;
use crate::{Peer, limits};

struct SnapshotFile {
    value: LargeValue,
    /// Called if a part that was sound at the load can no longer be read.
    on_loss: Box<dyn Fn() + Send + Sync>,
}

/// A loader for a dossier, which has another thread read its snapshot if there is one.
pub(super) fn loader(peer: &Peer, id: OpId, records: &Records) -> Loader {
    let value = records.get_large(record::SNAPSHOT).ok().flatten();
    let file = value.map(|value| SnapshotFile { value, on_loss: Box::new(start_over(peer, id)) });
    let Some((Ok(end), file)) = file.map(|file| (Restore::end_of(id, &file), file)) else {
        return Loader::new(id);
    };
    // The tables take a third as much memory as the file has bytes, and a catch-up's pages may take as much again.
    let room_bytes = (file.size_bytes() / 3) as usize;
    let reading = thread::spawn(move || {
        make_room(room_bytes);
        Restore::begin(id, file).ok()
    });
    make_room(room_bytes);
    Loader::awaiting_snapshot(id, end, move || reading.join().ok().flatten())
}

/// The work of having an open dossier leave on the disk all that it can, given a copy of it and the
/// snapshot of that.
pub(super) fn reshelving(peer: &Peer, id: OpId) -> impl FnOnce(Dossier, LargeValue) + Send + use<> {
    let (on_loss, worker) = (Box::new(start_over(peer, id)), peer.open_worker(id));
    move |copy, value| {
        let shelving = copy.shelved_in(SnapshotFile { value, on_loss });
        drop(copy);
        let Some((worker, shelving)) = worker.zip(shelving) else { return };
        worker.post(move |open| {
            let spare = open.replica.reshelve(shelving);
            thread::spawn(move || {
                drop(spare);
                tideline_platform::memory::release();
            });
        });
    }
}

/// The work of closing a dossier. Its next load finds the damage, and replays the log.
fn start_over(peer: &Peer, id: OpId) -> impl Fn() + Send + Sync + use<> {
    // A view may outlive the peer, and must not keep its home locked.
    let (peer, runtime) = (Arc::downgrade(&peer.0), Handle::current());
    move || {
        tracing::warn!(%id, "a dossier's snapshot can no longer be read, so it will be loaded again");
        let peer = peer.upgrade().map(Peer);
        // This thread may hold the peer's state.
        runtime
            .spawn(async move { _ = peer.and_then(|it| it.open_worker(id)).inspect(Worker::stop) });
    }
}

impl SnapshotSource for SnapshotFile {
    fn size_bytes(&self) -> u64 {
        self.value.size_bytes()
    }

    fn read(&self, bytes: Range<u64>) -> Option<Vec<u8>> {
        self.value.read(bytes)
    }

    fn check(&self, bytes: Range<u64>) -> bool {
        self.value.check(bytes)
    }

    fn read_again(&self, bytes: Range<u64>) -> Vec<u8> {
        self.read(bytes.clone()).or_else(|| self.read(bytes)).unwrap_or_else(|| {
            (self.on_loss)();
            std::panic::resume_unwind(Box::new(crate::Error::Reloading))
        })
    }

    fn run_all(&self, jobs: &mut [&mut (dyn FnMut() + Send)]) {
        thread::scope(|scope| {
            for (nth, job) in jobs.iter_mut().enumerate().rev() {
                if nth > 0 && self.size_bytes() >= limits::LARGE_SNAPSHOT_BYTES {
                    scope.spawn(move || {
                        make_room((self.size_bytes() / 12) as usize);
                        job();
                    });
                } else {
                    job();
                }
            }
        });
    }
}

impl fmt::Debug for SnapshotFile {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("SnapshotFile")
    }
}
