//! Running a command as a person would, at a terminal.

use std::{fs::File, io::Write};

use anyhow::Result;
use rustix::pty::{self, OpenptFlags};
use tideline_harness::Laptop;

/// Runs a command with `answer` typed at its terminal, and returns what it printed.
pub fn answering(laptop: &Laptop, line: &str, answer: &str) -> Result<String> {
    let keyboard = pty::openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY)?;
    pty::grantpt(&keyboard)?;
    pty::unlockpt(&keyboard)?;
    let terminal = File::open(pty::ptsname(&keyboard, Vec::new())?.to_str()?)?;
    let mut keyboard = File::from(keyboard);
    writeln!(keyboard, "{answer}")?;
    Ok(String::from_utf8(laptop.command(line)?.stdin(terminal).output()?.stdout)?)
}
