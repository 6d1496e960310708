//! Running a command as a person would, at a terminal.

use std::{
    fs::File,
    io::{Read, Write},
    process::Stdio,
};

use anyhow::{Result, anyhow, ensure};
use rustix::pty::{self, OpenptFlags};
use tideline_harness::Laptop;

/// Runs a command with `answer` typed at its terminal, and returns what it printed.
pub fn answering(laptop: &Laptop, line: &str, answer: &str) -> Result<String> {
    let (mut keyboard, terminal) = open()?;
    writeln!(keyboard, "{answer}")?;
    Ok(String::from_utf8(laptop.command(line)?.stdin(terminal).output()?.stdout)?)
}

/// Runs a command, does something while its question is open, and then says yes. Gives what the
/// command printed, or else its complaint.
pub fn agreeing_after(
    laptop: &Laptop,
    line: &str,
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<Result<String>> {
    let (mut keyboard, terminal) = open()?;
    let (mut screen, output) = std::io::pipe()?;
    let command =
        laptop.command(line)?.stdin(terminal).stdout(output).stderr(Stdio::piped()).spawn()?;
    let (mut printed, mut byte) = (Vec::new(), [0]);
    while !printed.ends_with(b"[y/N] ") {
        ensure!(screen.read(&mut byte)? == 1, "`{line}` asked nothing");
        printed.extend(byte);
    }
    meanwhile()?;
    writeln!(keyboard, "y")?;
    screen.read_to_end(&mut printed)?;
    let ended = command.wait_with_output()?;
    Ok(match ended.status.success() {
        true => Ok(String::from_utf8(printed)?),
        false => Err(anyhow!(String::from_utf8(ended.stderr)?)),
    })
}

/// A terminal, and the keyboard that types at it.
fn open() -> Result<(File, File)> {
    let keyboard = pty::openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC)?;
    pty::grantpt(&keyboard)?;
    pty::unlockpt(&keyboard)?;
    let terminal = File::open(pty::ptsname(&keyboard, Vec::new())?.to_str()?)?;
    Ok((File::from(keyboard), terminal))
}
