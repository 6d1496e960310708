//! Output that waits in memory for a slow reader, so that the command does not.
//!
//! A command that holds the home must never wait for a full pipe: its reader may be a pager, or may be
//! running another command, which waits for the home. So meanwhile a thread does the writing.

use std::{
    io::{self, Write},
    sync::{Mutex, MutexGuard, PoisonError, mpsc},
    thread::{self, JoinHandle},
};

use tideline_platform::process::is_pipe;

/// A standard stream. Both go through one queue, so that they stay in order if they share a pipe.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stream {
    Output,
    Error,
}

struct Spool {
    queue: mpsc::Sender<(Stream, Vec<u8>)>,
    /// It ends at the first failure to write the output.
    writer: JoinHandle<io::Result<()>>,
}

static SPOOL: Mutex<Option<Spool>> = Mutex::new(None);

/// Queues all that is written from now on, if either stream is a pipe.
pub fn begin() {
    if is_pipe(io::stdout()) || is_pipe(io::stderr()) {
        let (queue, queued) = mpsc::channel::<(Stream, Vec<u8>)>();
        let write_all = move || {
            queued.into_iter().try_for_each(|(stream, bytes)| match write_now(stream, &bytes) {
                Err(_) if stream == Stream::Error => Ok(()),
                outcome => outcome,
            })
        };
        *spool() = Some(Spool { queue, writer: thread::spawn(write_all) });
    }
}

/// Waits until all that was queued has been written, and queues no more.
pub fn finish() -> io::Result<()> {
    let Some(Spool { queue, writer }) = spool().take() else { return Ok(()) };
    drop(queue);
    writer.join().unwrap_or_else(|_| Err(io::ErrorKind::Other.into()))
}

/// Writes or queues. A failure to write what was queued earlier is reported with later output.
pub fn write(stream: Stream, bytes: &[u8]) -> io::Result<()> {
    let is_queued = spool().as_ref().map(|it| it.queue.send((stream, bytes.into())).is_ok());
    match is_queued {
        Some(true) => Ok(()),
        Some(false) if stream == Stream::Output => finish(),
        _ => write_now(stream, bytes),
    }
}

fn write_now(stream: Stream, bytes: &[u8]) -> io::Result<()> {
    match stream {
        Stream::Output => io::stdout().write_all(bytes).and_then(|()| io::stdout().flush()),
        Stream::Error => io::stderr().write_all(bytes),
    }
}

fn spool() -> MutexGuard<'static, Option<Spool>> {
    SPOOL.lock().unwrap_or_else(PoisonError::into_inner)
}
