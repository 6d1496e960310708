//! Threads of their own for what comes by UDP.
//!
//! All of a QUIC endpoint's work is done under one lock, and anyone can send it handshakes faster than it reads
//! them. On the links' threads, that kept every one of those waiting for the lock, with most of the cores idle.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// The threads stop when this is dropped.
pub(crate) struct Annex {
    pub handle: Handle,
    runtime: Option<Runtime>,
}

impl Annex {
    pub fn start() -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(crate::cores() / 2).thread_name("quic").enable_all().build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }
}

impl Drop for Annex {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
