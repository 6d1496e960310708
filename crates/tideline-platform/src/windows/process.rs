//! This process: its limits, its streams, and starting it again.

use std::{
    env, io,
    os::windows::io::AsRawHandle,
    process::{self, Command},
};

use windows_sys::Win32::{
    Foundation::ERROR_TOO_MANY_OPEN_FILES,
    Storage::FileSystem::{FILE_TYPE_PIPE, GetFileType},
    System::Threading::{OpenProcess, PROCESS_SYNCHRONIZE, WaitForSingleObject},
};

use super::calls::{is_error, owned};

/// Holds the id of the process that has started this one in its place.
const PREDECESSOR: &str = "TIDELINE_PREDECESSOR";
/// That one is ending already. If the wait is longer, its id has gone to another.
const PREDECESSOR_PATIENCE_MS: u32 = 10_000;

/// How many files it may have open, if there is a limit.
pub fn most_open_files() -> Option<u64> {
    None
}

/// Whether `error` says that it, or the system, has as many open as it may.
pub fn is_out_of_files(error: &io::Error) -> bool {
    is_error(error, ERROR_TOO_MANY_OPEN_FILES)
}

/// Whether one of its standard streams leads to another process, which can hold it up.
pub fn is_pipe(stream: impl AsRawHandle) -> bool {
    // SAFETY: the call only looks the handle up, and a program with no console may give it none.
    unsafe { GetFileType(stream.as_raw_handle()) == FILE_TYPE_PIPE }
}

/// Waits for the end of the process that [started this one](start_again), whose ports and locks it needs.
pub fn await_predecessor() {
    let Some(id) = env::var(PREDECESSOR).ok().and_then(|it| it.parse().ok()) else { return };
    // SAFETY: the handle is a new one, and is open during the wait.
    unsafe {
        if let Ok(process) = owned(OpenProcess(PROCESS_SYNCHRONIZE, 0, id)) {
            WaitForSingleObject(process.as_raw_handle(), PREDECESSOR_PATIENCE_MS);
        }
    }
}

/// Runs its command line afresh, and ends. This returns only if that fails.
pub fn start_again() -> io::Error {
    let started = env::current_exe().and_then(|program| {
        let id = process::id().to_string();
        Command::new(program).args(env::args_os().skip(1)).env(PREDECESSOR, id).spawn()
    });
    started.map_or_else(|error| error, |_| process::exit(0))
}
