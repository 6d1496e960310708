//! Giving way to other work.

use windows_sys::Win32::System::Threading::{
    GetCurrentThread, SetThreadPriority, THREAD_PRIORITY_LOWEST,
};

/// Has the calling thread run only when little else wants to.
pub fn lower_this_thread() {
    // SAFETY: the handle stands for the calling thread, and needs no closing.
    unsafe { SetThreadPriority(GetCurrentThread(), THREAD_PRIORITY_LOWEST) };
}

/// Windows does not say how long a thread has waited for a core.
pub fn queueing() -> Option<(std::time::Duration, u64)> {
    None
}
