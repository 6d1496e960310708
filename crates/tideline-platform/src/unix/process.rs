//! This process: its limits, its streams, and starting it again.

use std::{
    fs::File,
    io,
    os::{
        fd::AsFd,
        unix::{fs::FileTypeExt, process::CommandExt},
    },
    process::Command,
};

use rustix::{
    io::Errno,
    process::{Resource, getrlimit},
};

/// How many files it may have open, if there is a limit.
pub fn most_open_files() -> Option<u64> {
    getrlimit(Resource::Nofile).current
}

/// Whether `error` says that it, or the system, has as many open as it may.
pub fn is_out_of_files(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

/// Whether one of its standard streams leads to another process, which can hold it up.
pub fn is_pipe(stream: impl AsFd) -> bool {
    let metadata = stream.as_fd().try_clone_to_owned().and_then(|it| File::from(it).metadata());
    metadata.is_ok_and(|it| it.file_type().is_fifo() || it.file_type().is_socket())
}

/// Waits for the end of the process that [started this one](start_again). Here they are the same.
pub fn await_predecessor() {}

/// Runs its command line afresh in its place. This returns only if that fails.
pub fn start_again() -> io::Error {
    let mut words = std::env::args_os();
    Command::new(words.next().unwrap_or_default()).args(words).exec()
}
