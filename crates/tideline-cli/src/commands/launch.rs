//! `tideline launch`: what a desktop's launcher runs, with no terminal. However the peer stands, it
//! ends with something on the screen.

use std::{
    fs::TryLockError,
    io::{self, Write},
    net::SocketAddr,
    path::PathBuf,
    time::Duration,
};

use tideline_api::{Destination, Entry, Problem};
use tideline_platform::{
    file::{Latch, latch},
    private,
};
use tideline_store::{Home, is_home};

use super::{Outcome, browser, up};
use crate::{
    arguments::Up,
    client::Client,
    console::Console,
    home::{self, Turn},
};

/// Holds the editor's address, and is locked, while a peer waits there for the passphrase.
const WAITING_FILE: &str = "unlocking";
const VOLUME_CHECK: Duration = Duration::from_secs(2);

pub async fn run(
    home: Option<PathBuf>,
    passphrase: Option<&str>,
    up: Up,
    console: Console,
) -> Outcome {
    // The home's volume may be opened long after the login, and no other home must be made in its place.
    while up.at_login && home.as_deref().is_some_and(|it| !is_home(it)) {
        tokio::time::sleep(VOLUME_CHECK).await;
    }
    let outcome = home::serve_in(home, up.has_lasting_address(), console, async |home| {
        launch(home, passphrase, up, console).await
    })
    .await;
    outcome.inspect_err(|problem| _ = show(problem))
}

async fn launch(home: &Home, passphrase: Option<&str>, up: Up, console: Console) -> Outcome {
    if let Turn::Running(access) = home::take_turn(home).await? {
        if up.at_login {
            return Ok(());
        }
        // That peer serves its own editor, which works until it is restarted.
        let same_version = access.require_same_version();
        let entry: Entry =
            Client::Running(access).post("/api/entry", &Destination::default()).await?;
        return browser::start_browser(&entry, console).and(same_version);
    }
    match waiting_at(home) {
        Some(address) => {
            open::that_detached(format!("http://{address}/")).map_err(Problem::unexpected)
        }
        None => up::run(home, passphrase, Up { is_launched: true, ..up }, console).await,
    }
}

/// Tells later launches where the passphrase is awaited, until the result is dropped. The lock ends
/// with this process, so nobody is sent to type a passphrase at a port that it has let go.
pub fn announce_wait(home: &Home, address: SocketAddr) -> Option<Latch> {
    let mut file =
        home.folder().join(WAITING_FILE).open_with(private::file().truncate(true)).ok()?;
    write!(file, "{address}").ok()?;
    let file = latch(file);
    file.try_lock().ok().map(|()| file)
}

fn waiting_at(home: &Home) -> Option<SocketAddr> {
    let file = home.folder().join(WAITING_FILE).open().ok()?;
    let is_held =
        matches!(latch(file.try_clone().ok()?).try_lock_shared(), Err(TryLockError::WouldBlock));
    io::read_to_string(file).ok()?.parse().ok().filter(|_| is_held)
}

/// Opens a failure in whatever shows text files, since nobody reads a launcher's standard error.
fn show(Problem { cause, hint, .. }: &Problem) -> std::io::Result<()> {
    let mut note = tempfile::Builder::new().prefix("tideline-").suffix(".txt").tempfile()?;
    writeln!(note, "Tideline has stopped: {cause}.\n\nWhat to do: {hint}.")?;
    open::that_detached(note.keep()?.1)
}
