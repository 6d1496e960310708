//! A process that works on hostile bytes, and can do nothing else.

use std::{io, path::PathBuf, process::Command, time::Duration};

use rustix::process::{Resource, Rlimit, setrlimit};

/// The program that is running. On Linux that is so even once an upgrade has replaced its file.
pub fn this_program() -> io::Result<PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() }
}

/// Has a command's process start with no environment, and in no folder of the user's.
pub fn detach(command: &mut Command) {
    command.env_clear().current_dir("/");
}

/// Leaves this process its standard streams, so much memory and so much of a processor's time, at low priority.
/// It can then open no file and no socket. On Linux it can make no call but to read, write, allocate and end.
pub fn confine(memory_bytes: u64, time: Duration) -> io::Result<()> {
    const NICENESS: i32 = 10;
    _ = rustix::process::setpriority_process(None, NICENESS);
    let limit = |resource, most| {
        let most =
            Some(rustix::process::getrlimit(resource).maximum.map_or(most, |it| it.min(most)));
        setrlimit(resource, Rlimit { current: most, maximum: most })
    };
    if cfg!(target_os = "linux") {
        limit(Resource::As, memory_bytes)?;
    } else {
        watch_memory(memory_bytes)?;
    }
    limit(Resource::Cpu, time.as_secs())?;
    for resource in [Resource::Core, Resource::Fsize, Resource::Nofile, Resource::Nproc] {
        limit(resource, 0)?;
    }
    // A kernel may have been built without filters, and the limits hold even so.
    #[cfg(target_os = "linux")]
    let _ = allow_only_computing();
    Ok(())
}

#[cfg(target_os = "linux")]
fn allow_only_computing() -> Result<(), seccompiler::Error> {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
    // A program that collects crashes pays no heed to the limit, and would keep the file in the clear.
    _ = rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable);
    let allowed = [
        libc::SYS_read,
        libc::SYS_write,
        libc::SYS_writev,
        libc::SYS_brk,
        libc::SYS_mmap,
        libc::SYS_mremap,
        libc::SYS_munmap,
        libc::SYS_madvise,
        libc::SYS_futex,
        libc::SYS_getrandom,
        libc::SYS_clock_gettime,
        libc::SYS_sigaltstack,
        libc::SYS_rt_sigaction,
        libc::SYS_rt_sigprocmask,
        libc::SYS_rt_sigreturn,
        libc::SYS_exit,
        libc::SYS_exit_group,
    ];
    #[allow(clippy::useless_conversion, reason = "the numbers are narrower on 32 bits")]
    let rules = allowed.into_iter().map(|it| (it.into(), Vec::new())).collect();
    let refusal = SeccompAction::Errno(libc::EPERM.cast_unsigned());
    let filter = SeccompFilter::new(
        rules,
        refusal,
        SeccompAction::Allow,
        std::env::consts::ARCH.try_into()?,
    )?;
    seccompiler::apply_filter(&BpfProgram::try_from(filter)?)
}

/// macOS does not hold a process to a limit on its memory, so a thread ends this one once it has had too much.
#[allow(unsafe_code, reason = "no safe binding that is used here has this call")]
fn watch_memory(most_bytes: u64) -> io::Result<()> {
    const PERIOD: Duration = Duration::from_millis(20);
    let unit_bytes = if cfg!(target_os = "macos") { 1 } else { 1024 };
    // SAFETY: the structure is plain numbers, for which zeroes are valid, and the call only fills it in.
    let peak = || unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &raw mut usage);
        usage.ru_maxrss as u64
    };
    let watch = move || {
        while peak() * unit_bytes <= most_bytes {
            std::thread::sleep(PERIOD);
        }
        std::process::abort()
    };
    std::thread::Builder::new().spawn(watch).map(drop)
}
