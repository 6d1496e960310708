//! This program as the process in which a peer has one exhibit read.

use std::{
    env, io,
    process::{Command, ExitCode},
};

use tideline_api::{Service, read_piped};
use tideline_node::Peer;
use tideline_platform::confinement;

/// It is no command, and takes no home.
const ARGUMENT: &str = "--read-exhibit-from-pipe";

/// The service of a peer, which has its exhibits read by this program.
pub fn service(peer: &Peer) -> Service {
    Service::new(peer.clone()).read_exhibits_with(command)
}

fn command() -> io::Result<Command> {
    let mut command = Command::new(confinement::this_program()?);
    command.arg(ARGUMENT);
    Ok(command)
}

/// Reads an exhibit, if that is what this process was started for.
pub fn run_if_reader() -> Option<ExitCode> {
    let mut words = env::args_os().skip(1);
    words.next().filter(|it| it == ARGUMENT)?;
    let size_bytes = words.next()?.to_str()?.parse().ok()?;
    Some(read_piped(size_bytes).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS))
}
