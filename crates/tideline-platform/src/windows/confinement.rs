//! A process that works on hostile bytes, and can do little else.

use std::{
    env, io,
    os::windows::{io::IntoRawHandle, process::CommandExt},
    path::PathBuf,
    process::Command,
    ptr,
    time::Duration,
};

use windows_sys::Win32::System::{
    JobObjects::{
        AssignProcessToJobObject, CreateJobObjectW, JOB_OBJECT_LIMIT_ACTIVE_PROCESS,
        JOB_OBJECT_LIMIT_DIE_ON_UNHANDLED_EXCEPTION, JOB_OBJECT_LIMIT_PROCESS_MEMORY,
        JOB_OBJECT_LIMIT_PROCESS_TIME, JOBOBJECT_EXTENDED_LIMIT_INFORMATION,
        JobObjectExtendedLimitInformation, SetInformationJobObject,
    },
    Threading::{BELOW_NORMAL_PRIORITY_CLASS, DETACHED_PROCESS, GetCurrentProcess},
};

use super::calls::{owned, worked};

/// Windows counts time in these.
const TICKS_A_SECOND: u64 = 10_000_000;

/// The program that is running.
pub fn this_program() -> io::Result<PathBuf> {
    env::current_exe()
}

/// Has a command's process start at low priority, with no window and no more environment than Windows needs.
pub fn detach(command: &mut Command) {
    let needed = env::var_os("SystemRoot").map(|it| ("SystemRoot", it));
    command.env_clear().envs(needed).creation_flags(DETACHED_PROCESS | BELOW_NORMAL_PRIORITY_CLASS);
}

/// Leaves this process so much memory and so much of a processor's time. It can then start no other.
pub fn confine(memory_bytes: u64, time: Duration) -> io::Result<()> {
    // SAFETY: the structure is plain numbers, for which zeroes are valid, and it outlives the call that reads
    // it. The job's handle is a new one, which stays open for as long as the process.
    unsafe {
        let mut limits: JOBOBJECT_EXTENDED_LIMIT_INFORMATION = std::mem::zeroed();
        limits.ProcessMemoryLimit = memory_bytes as usize;
        let basic = &mut limits.BasicLimitInformation;
        (basic.ActiveProcessLimit, basic.PerProcessUserTimeLimit) =
            (1, (time.as_secs() * TICKS_A_SECOND).cast_signed());
        basic.LimitFlags = JOB_OBJECT_LIMIT_PROCESS_MEMORY
            | JOB_OBJECT_LIMIT_PROCESS_TIME
            | JOB_OBJECT_LIMIT_ACTIVE_PROCESS
            | JOB_OBJECT_LIMIT_DIE_ON_UNHANDLED_EXCEPTION;
        let job = owned(CreateJobObjectW(ptr::null(), ptr::null()))?.into_raw_handle();
        let (kind, size) = (JobObjectExtendedLimitInformation, size_of_val(&limits) as u32);
        worked(SetInformationJobObject(job, kind, (&raw const limits).cast(), size))?;
        worked(AssignProcessToJobObject(job, GetCurrentProcess()))
    }
}
