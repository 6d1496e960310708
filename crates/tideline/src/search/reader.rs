//! Reading an exhibit in a process of its own. That is given the file's bytes and nothing else, gives up all
//! that it may do besides computing, and is ended if it takes too much time or memory.

use std::{
    io::{self, Read, Write},
    process::{Command, Stdio},
    time::Duration,
};

use tideline_core::{Attachment, OpId};
use tideline_node::{ExhibitReader, Peer};
use tideline_platform::confinement;
use tideline_reader::{Reading, limits};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::ChildStdin,
    time::{Instant, timeout},
};

use crate::{Decoded, Problem, notes::encode};

/// The processor time that any file may take, and how much more for each megabyte.
const TIME: Duration = Duration::from_secs(20);
const TIME_A_MEGABYTE: Duration = Duration::from_millis(500);
/// A reader that has not had its time after so many times as long is stuck, or the laptop is.
const PATIENCE_FACTOR: u32 = 10;
/// The memory that any file may take, besides twice its size.
const MEMORY_BYTES: u64 = 1536 << 20;
/// An answer is the text, and the labels of its parts.
const ANSWER_BYTES: u64 = 4 * limits::TEXT_BYTES as u64;

/// Makes a command that calls [`read_piped`] with the size that is added to it as a last argument.
pub type ReaderCommand = fn() -> io::Result<Command>;

/// What came of trying to read a file.
pub(super) enum Outcome {
    /// It would be the same another time.
    Read(Reading),
    /// The reader ended without an answer, and why that may be.
    Failed(String),
    /// The reader could not be given the file, and why.
    Hindered(String),
}

fn time_for(size_bytes: u64) -> Duration {
    TIME + TIME_A_MEGABYTE * (size_bytes >> 20) as u32
}

/// Reads a file of this size from standard input, and writes what it says to standard output. It confines its
/// process for good, so call it first thing in one that is to do nothing else.
pub fn read_piped(size_bytes: u64) -> Result<(), Problem> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    let size_bytes = size_bytes.min(limits::FILE_BYTES);
    confinement::confine(MEMORY_BYTES + 2 * size_bytes, time_for(size_bytes))
        .map_err(Problem::unexpected)?;
    let mut file = vec![0; size_bytes as usize];
    input.read_exact(&mut file).map_err(Problem::unexpected)?;
    let decode = |bytes: &[u8]| Decoded::of("it", bytes).ok().map(|it| (it.text, it.is_guess));
    let answer = encode(&tideline_reader::read(file, decode))?;
    output.write_all(&answer).and_then(|()| output.flush()).map_err(Problem::unexpected)
}

/// Has an attachment that is here read.
pub(super) async fn read(
    command: Option<ReaderCommand>,
    peer: &Peer,
    dossier: OpId,
    attachment: &Attachment,
) -> Outcome {
    let attempt = async {
        let mut file = peer.read_attachment(dossier, attachment).await.map_err(unreadable)?;
        let start = file.next().await.map_err(unreadable)?.unwrap_or_default();
        if let Some(known) = tideline_reader::read_start(&start, attachment.size_bytes) {
            return Ok(Outcome::Read(known));
        }
        let command = command.ok_or("is not read by this program")?;
        let patience = time_for(attachment.size_bytes) * PATIENCE_FACTOR;
        let late =
            Outcome::Failed(format!("took more than {} seconds to read", patience.as_secs()));
        timeout(patience, converse(command, start, file, attachment.size_bytes))
            .await
            .unwrap_or(Ok(late))
    };
    attempt.await.unwrap_or_else(Outcome::Hindered)
}

async fn converse(
    command: ReaderCommand,
    start: Vec<u8>,
    file: ExhibitReader,
    size_bytes: u64,
) -> Result<Outcome, String> {
    let no_reader = |error| format!("could not be read, since no reader could be started: {error}");
    let mut command = command().map_err(no_reader)?;
    confinement::detach(command.arg(size_bytes.to_string()));
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut command = tokio::process::Command::from(command);
    let began = Instant::now();
    // Starting a process takes too long for the network's thread.
    let child = tokio::task::spawn_blocking(move || command.kill_on_drop(true).spawn()).await;
    let mut child = child.map_err(io::Error::other).flatten().map_err(no_reader)?;
    let (Some(input), Some(output)) = (child.stdin.take(), child.stdout.take()) else {
        return Err(no_reader(io::ErrorKind::BrokenPipe.into()));
    };
    feed(input, start, file).await?;
    let mut answer = Vec::new();
    _ = output.take(ANSWER_BYTES).read_to_end(&mut answer).await;
    let took = began.elapsed();
    _ = child.kill().await;
    let reading = tokio::task::spawn_blocking(move || minicbor::decode(&answer).ok()).await;
    Ok(match (reading.ok().flatten(), time_for(size_bytes)) {
        (Some(reading), _) => Outcome::Read(reading),
        (None, most) if took >= most => {
            Outcome::Failed(format!("took more than {} seconds to read", most.as_secs()))
        }
        (None, _) => Outcome::Failed("is damaged, or too large once it is unpacked".into()),
    })
}

/// A reader that has ended shows that by giving no answer.
async fn feed(
    mut input: ChildStdin,
    start: Vec<u8>,
    mut file: ExhibitReader,
) -> Result<(), String> {
    let mut next = Some(start);
    while let Some(part) = next
        && input.write_all(&part).await.is_ok()
    {
        next = file.next().await.map_err(unreadable)?;
    }
    _ = input.flush().await;
    Ok(())
}

fn unreadable(error: tideline_node::Error) -> String {
    format!("could not be read: {}", Problem::from(error).cause)
}

#[cfg(all(test, unix))]
mod tests {
    use anyhow::{Result, bail};
    use tideline_core::Founding;
    use tideline_store::Home;
    use tokio::time;

    use super::*;

    /// Why a file is unread whose reader gives no answer in so many seconds, and then ends or goes on.
    /// The reader is a shell, and the file its script.
    async fn failure_after(seconds: u64, does_end: bool) -> Result<String> {
        let place = tempfile::tempdir()?;
        let peer = Peer::open(Home::open(place.path().join("home"))?.lock(Duration::ZERO)?)?;
        let dossier = peer.create(Founding::sole(peer.key(), [1; 32]), Vec::new()).await?;
        let sign = place.path().join("reading");
        let script = format!(": > {sign:?}; while [ -e {sign:?} ]; do sleep 0.1; done");
        let attachment = peer.store_attachment(dossier, io::Cursor::new(script)).await?;
        let shell: ReaderCommand = || {
            let mut shell = Command::new("/bin/sh");
            shell.arg("-s");
            Ok(shell)
        };
        let clock = async {
            while !sign.exists() {
                time::sleep(Duration::from_millis(10)).await;
            }
            time::pause();
            time::advance(Duration::from_secs(seconds)).await;
            time::resume();
            if does_end {
                std::fs::remove_file(&sign)?;
            }
            std::future::pending::<io::Result<_>>().await
        };
        let outcome = tokio::select! {
            outcome = read(Some(shell), &peer, dossier, &attachment) => outcome,
            failed = clock => failed?,
        };
        match outcome {
            Outcome::Failed(why) => Ok(why),
            Outcome::Hindered(why) => bail!(why),
            Outcome::Read(_) => bail!("it was read"),
        }
    }

    #[tokio::test]
    async fn a_reader_that_has_used_up_its_time_or_is_stuck_is_passed_over() -> Result<()> {
        assert_eq!(failure_after(20, true).await?, "took more than 20 seconds to read");
        assert_eq!(failure_after(200, false).await?, "took more than 200 seconds to read");
        Ok(())
    }
}
