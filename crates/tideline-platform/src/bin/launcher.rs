//! Runs the `tideline.exe` beside it with no terminal, since Windows gives one to any program that can use one.
//!
//! Its arguments are passed on, and are `launch` if it has none. `--stop` is the installer's, and asks what
//! runs from this folder to stop.
#![windows_subsystem = "windows"]

#[cfg(windows)]
fn main() -> std::io::Result<()> {
    use std::{env, os::windows::process::CommandExt, process::Command};

    use windows_sys::Win32::System::Threading::CREATE_NO_WINDOW;

    let mut command = Command::new(env::current_exe()?.with_file_name("tideline.exe"));
    match &Vec::from_iter(env::args_os().skip(1))[..] {
        [] => command.arg("launch"),
        [word] if word == "--stop" => return tideline_platform::signals::stop_services(),
        words => command.args(words),
    };
    command.creation_flags(CREATE_NO_WINDOW).spawn().map(drop)
}

#[cfg(not(windows))]
compile_error!("only Windows needs a launcher");
