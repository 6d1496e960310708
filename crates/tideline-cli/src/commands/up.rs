//! `tideline up`: the peer that stays.

use std::{
    io::{self, IsTerminal},
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    time::Duration,
};

use serde::Serialize;
use tideline_api::{Entry, Kind, Problem, Server, backup, keychain, parse_hub};
use tideline_node::{Network, Peer};
use tideline_platform::signals::Stops;
use tideline_store::{Home, LockedHome};
use tokio::time::sleep;
use tracing_subscriber::{filter::Targets, prelude::*};

use super::{Outcome, browser, editor_address, launch};
use crate::{
    arguments::Up,
    console::Console,
    home::{self, Turn},
};

/// Fixed ports keep tickets and bookmarks good from one day to the next.
const USUAL_LISTEN: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 7433);
const USUAL_API: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7434);
const UNSEALING_CHECK: Duration = Duration::from_secs(1);
/// Time for the answer to a request that stops the peer to reach the browser.
const LAST_ANSWER: Duration = Duration::from_millis(500);
const KEYCHAIN_RETRY: Duration = Duration::from_secs(5);

#[derive(Serialize)]
struct Ready {
    key: String,
    listen: SocketAddr,
    api: String,
    token: String,
}

impl Up {
    /// Whether its API would be found again after a restart. A program that asks for any port is told of it once.
    pub fn has_lasting_address(&self) -> bool {
        self.api.is_none_or(|it| it.port() != 0)
    }
}

pub async fn run(home: &Home, passphrase: Option<&str>, up: Up, console: Console) -> Outcome {
    start_logging();
    // Someone who is about to be shown the editor gives the passphrase there, and so does
    // the owner of a service, which has no terminal to ask at.
    let shows_editor = !up.no_open && !console.json;
    // Whatever waits at the other end of a pipe is a program.
    let is_watched = !console.json && (up.is_launched || io::stdout().is_terminal());
    let asks_in_browser = passphrase.is_none() && (shows_editor || !console.is_attended());
    if asks_in_browser {
        home::mend_seal(home, None, console).await?;
        match home::unlock_by_keychain(home, None).await {
            // At login a service can start before the keychain does.
            Err(problem) if (up.at_login || !is_watched) && keychain::is_absent(&problem) => {
                console.alarm(&problem.cause, "nothing syncs until its service is started");
                return Err(start_again().await);
            }
            unlocked => unlocked?,
        }
    } else {
        home::unlock(home, passphrase, console).await?;
    }
    // A second peer is told of the first, before any address that they share can fail it.
    let turn = take_turn(home).await?;
    let again = if up.api.is_none() { editor_address::bind_again(home).await? } else { None };
    let mut server = match again {
        Some(server) => server,
        None => bind(up.api, USUAL_API, Server::bind).await?,
    };
    if up.trust_other_users {
        server.trust_other_users();
    }
    server.note_options(up.lasting_options());
    let editor = up.api.filter(|it| it.port() == 0).unwrap_or(server.address());
    editor_address::remember(home, editor);
    let was_locked = asks_in_browser && home.needs_passphrase()?;
    let mut stops = Stops::of_service().map_err(Problem::unexpected)?;
    let turn = if was_locked {
        drop(turn);
        tokio::select! {
            asked = ask_in_browser(&server, home, shows_editor && is_watched, console) => asked?,
            _ = stops.next() => return Ok(()),
        }
        take_turn(home).await?
    } else {
        turn
    };
    let relay = up.relay.as_deref().map(parse_hub).transpose()?;
    let peer = Peer::open(turn)?;
    peer.tie_earlier_moves().await;
    if relay.is_some() || up.no_relay {
        peer.set_relay(relay);
    }
    peer.set_roaming(!up.manual);
    peer.resume();
    tokio::spawn(crate::allocator::release_after_closings(peer.clone()));
    let service = crate::reading::service(&peer);

    let listen = bind(up.listen, USUAL_LISTEN, async |listen| {
        let advertise = up.advertise;
        let discovery = !up.no_discovery;
        service.go_online(Network { listen, advertise, discovery, port_mapping: up.map_port }).await
    });
    let (listen, access) = (listen.await?, server.access());
    // With a full disk the peer can still serve others, and commands find it once there is room.
    home::announce(home, &access).unwrap_or_else(|problem| console.complain(&problem));

    let api = format!("http://{}", access.address);
    let ready = Ready { key: peer.key().to_string(), listen, api, token: access.token.clone() };
    let opens_browser = !up.no_open && !was_locked;
    if up.at_login {
        // Nobody is waiting for it, and the token is not for the session's log.
    } else if is_watched {
        greet(&ready, &server.offer_entry(home)?, opens_browser, console)?;
    } else {
        // Its log may be on a full disk too.
        let said = Console { json: true }.report(&ready, |_| Vec::new());
        said.unwrap_or_else(|problem| console.complain(&problem));
    }
    let recovery = async {
        let recovery = backup::await_recovery(&service).await;
        sleep(LAST_ANSWER).await;
        recovery
    };
    let outcome = tokio::select! {
        outcome = server.serve(service.clone(), access.clone()) => outcome.map(|()| None),
        never = Box::pin(backup::keep_backing_up(&service)) => match never {},
        never = Box::pin(tideline_api::keep_notes(&service)) => match never {},
        recovery = recovery => Ok(Some(recovery)),
        never = home::keep_announcing(home, &access) => match never {},
        _ = stops.next() => Ok(None),
    };
    let withdrawn = home::withdraw(home);
    peer.shut_down().await;
    let Some(recovery) = outcome? else { return withdrawn };
    recovery.carry_out(peer.home())?;
    // The earlier key has taken its records with it.
    editor_address::remember(home, editor);
    Err(Problem::unexpected(tideline_platform::process::start_again()))
}

async fn ask_in_browser(server: &Server, home: &Home, opens_it: bool, console: Console) -> Outcome {
    let _until_unlocked = launch::announce_wait(home, server.address());
    let editor = format!("http://{}/", server.address());
    console.alarm(
        "this home is sealed, so nothing syncs yet",
        &format!("give its passphrase at {editor}"),
    );
    if opens_it {
        // The address has been shown, so the user can go there by hand.
        _ = open::that_detached(editor);
    }
    tokio::select! {
        outcome = server.await_passphrase(home) => outcome,
        () = await_unsealing(home) => Ok(()),
    }
}

/// Resolves once `tideline recover` has left the home with no passphrase to wait for.
async fn await_unsealing(home: &Home) {
    while home.is_sealed().unwrap_or(true) {
        sleep(UNSEALING_CHECK).await;
    }
}

/// Runs this command afresh after a pause, since a process looks for a keychain only once.
async fn start_again() -> Problem {
    sleep(KEYCHAIN_RETRY).await;
    Problem::unexpected(tideline_platform::process::start_again())
}

async fn take_turn(home: &Home) -> Result<LockedHome, Problem> {
    match home::take_turn(home).await? {
        Turn::Ours(home) => Ok(home),
        Turn::Running(access) => access.require_same_version().and(Err(Kind::Conflict.because(
            format!("a peer is already running on this home, at http://{}", access.address),
            "use that one, or give another --home",
        ))),
    }
}

/// Binds the address that was asked for; or else the usual one, or any port if that is busy.
async fn bind<T>(
    asked: Option<SocketAddr>,
    usual: SocketAddrV4,
    attempt: impl AsyncFn(SocketAddr) -> Result<T, Problem>,
) -> Result<T, Problem> {
    match attempt(asked.unwrap_or(usual.into())).await {
        Err(problem) if asked.is_none() && problem.kind == Kind::Conflict => {
            attempt((*usual.ip(), 0).into()).await
        }
        outcome => outcome,
    }
}

fn greet(ready: &Ready, entry: &Entry, opens_browser: bool, console: Console) -> Outcome {
    console.say([format!("Your peer is {}@{}", ready.key, ready.listen)])?;
    console.say(browser::directions(entry))?;
    console.say(["Press Ctrl-C to stop. Everything that is saved stays saved."])?;
    if opens_browser { browser::start_browser(entry, console) } else { Ok(()) }
}

/// `TIDELINE_LOG=debug` or `TIDELINE_LOG=tideline_net=debug` says more.
pub fn start_logging() {
    let asked = std::env::var("TIDELINE_LOG").unwrap_or_else(|_| "tideline=warn".into());
    // Complaining of a line that cannot be written, as to a closed terminal, would be a panic.
    let layer = tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    tracing_subscriber::registry().with(layer).with(asked.parse::<Targets>().ok()).init();
}
