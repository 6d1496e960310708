//! Giving way to other work.

use std::time::Duration;

/// Has the calling thread, and any process that it starts, run only when little else wants to. It cannot
/// be undone.
#[cfg(target_os = "linux")]
pub fn lower_this_thread() {
    /// About a tenth of an ordinary thread's share, so that it is slow under load but never starves.
    const NICENESS: i32 = 10;
    // On Linux each thread has a niceness of its own.
    _ = rustix::process::setpriority_process(None, NICENESS);
}

/// Has the calling thread run only when little else wants to.
#[cfg(target_os = "macos")]
#[allow(unsafe_code, reason = "no safe binding has this call")]
pub fn lower_this_thread() {
    // SAFETY: the call takes no pointer, and concerns only the calling thread.
    unsafe { libc::pthread_set_qos_class_self_np(libc::qos_class_t::QOS_CLASS_UTILITY, 0) };
}

/// Does nothing, since here the threads of a process share one niceness.
#[cfg(not(any(target_os = "linux", target_os = "macos")))]
pub fn lower_this_thread() {}

/// How long the calling thread has waited for a core in all, and how many times it has been given one.
/// Only Linux says.
pub fn queueing() -> Option<(Duration, u64)> {
    let path = Some("/proc/thread-self/schedstat").filter(|_| cfg!(target_os = "linux"))?;
    let text = std::fs::read_to_string(path).ok()?;
    let mut numbers = text.split_whitespace().skip(1).map_while(|it| it.parse().ok());
    Some((Duration::from_nanos(numbers.next()?), numbers.next()?))
}
