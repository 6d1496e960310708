//! `tideline hub`: the public machine through which laptops find each other.

use std::{
    error::Error,
    io::{self, ErrorKind, IsTerminal},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
};

use serde::{Deserialize, Serialize};
use tideline_api::{Kind, Problem};
use tideline_hub::{Config, Server, StartError};
use tideline_platform::signals::Stops;
use tideline_store::{Home, record};

use super::{Outcome, up::start_logging};
use crate::{arguments::Hub, console::Console};

/// A hotel may pass nothing but the first. Only a privileged user can bind it, hence the second.
const USUAL_PORTS: [u16; 2] = [443, 7443];
const USUAL_METRICS_PORT: u16 = 7435;
const MAILBOXES: &str = "mailboxes.db";

#[derive(Serialize, Deserialize)]
pub struct Ready {
    hub: String,
    listen: SocketAddr,
    metrics: String,
}

pub async fn run(home: &Home, passphrase: Option<&str>, options: Hub, console: Console) -> Outcome {
    // A hub writes in its home without taking the lock of a peer.
    if home.is_anothers() {
        return Err(tideline_store::Error::OtherUser(home.path()).into());
    }
    crate::home::unlock(home, passphrase, console).await?;
    start_logging();
    let mut stops = Stops::of_service().map_err(Problem::unexpected)?;
    let mut server = start(home, &options, console).await?;
    let metrics = serve_metrics(&mut server, options.metrics).await?;
    let (hub, listen) = (server.address().to_string(), server.listen_address());
    if server.is_private() && !listen.ip().is_loopback() {
        console.warn(
            "this hub's address is private, so only its own network can reach it. If the machine \
             has a public address too, give that with --advertise.",
        );
    }
    if options.listen.is_none() && options.advertise.is_empty() && listen.port() != USUAL_PORTS[0] {
        console
            .warn("this hub is not on port 443, which is all that some hotels and offices pass.");
    }
    // Its log may be on a full disk, which must not stop it.
    greet(&Ready { hub, listen, metrics: format!("http://{metrics}/metrics") }, console)
        .unwrap_or_else(|problem| console.complain(&problem));
    let signal = tokio::select! {
        stop = stops.next() => stop.name,
        _ = tideline_node::await_displacement(home) => {
            server.stop().await;
            stops.next().await;
            return Ok(());
        }
    };
    console.warn(&format!("the hub stops, because it was sent {signal}."));
    server.stop().await;
    Ok(())
}

async fn start(home: &Home, options: &Hub, console: Console) -> Result<Server, Problem> {
    let seed = home.seed()?;
    // The earlier version must refuse this home before the mailboxes are upgraded.
    home.upgrade()?;
    let kept =
        home.records().get(record::HUB_PORT).ok().flatten().and_then(|bytes| bytes.try_into().ok());
    let mut failure = StartError::Advertise;
    for listen in sockets_to_try(options, kept.map(u16::from_be_bytes)) {
        let config = Config {
            advertise: options.advertise.clone(),
            mailboxes: Some(
                home.folder().join(MAILBOXES).for_changing().map_err(Problem::unexpected)?,
            ),
            capacity_bytes: u64::from(options.mailbox_gigabytes) << 30,
            exhibit_bytes: (options.exhibit_gigabytes * f64::from(1 << 30)) as u64,
            ..Config::new(seed, listen)
        };
        match Server::start(config).await {
            Ok(server) => {
                let port = server.listen_address().port().to_be_bytes();
                // A hub whose disk is full must still start, to relay and to hand out parcels.
                if kept != Some(port)
                    && let Err(error) = home.records().put(record::HUB_PORT, &port)
                {
                    console.warn(&format!("{error}, so give this port to --listen next time."));
                }
                return Ok(server);
            }
            Err(error) => failure = error,
        }
    }
    Err(explain(&failure))
}

/// A hub that cannot have its last port again fails, rather than change its address unnoticed, unless
/// it was told that any port will do.
fn sockets_to_try(options: &Hub, kept_port: Option<u16>) -> Vec<SocketAddr> {
    let ips: Vec<IpAddr> = match options.listen {
        Some(listen) => vec![listen.ip()],
        None => vec![Ipv6Addr::UNSPECIFIED.into(), Ipv4Addr::UNSPECIFIED.into()],
    };
    let ports = match (options.listen.map(|listen| listen.port()), options.advertise.first()) {
        (Some(0), _) => kept_port.into_iter().chain([0]).collect(),
        (Some(port), _) => vec![port],
        (None, Some(advertised)) => vec![advertised.port()],
        (None, None) => kept_port.map_or(USUAL_PORTS.into(), |port| vec![port]),
    };
    ports.into_iter().flat_map(|port| ips.iter().map(move |&ip| (ip, port).into())).collect()
}

fn explain(error: &StartError) -> Problem {
    let cause = error.source().map_or(error.to_string(), |source| format!("{error}: {source}"));
    match error {
        StartError::Listen(_, source) if source.kind() == ErrorKind::AddrInUse => Kind::Conflict
            .because(cause, "stop what uses that port, or give --listen another, which changes the hub's address"),
        StartError::Listen(..) => Kind::Failed.because(
            cause,
            "give --listen an address of this machine; a port under 1024 needs root or CAP_NET_BIND_SERVICE",
        ),
        StartError::Running => Kind::Conflict.because(cause, "stop that one, or give this one another --home"),
        StartError::Advertise => Kind::Invalid.because(cause, "check what was given to --advertise"),
        StartError::Store(_) => Kind::Failed.because(cause, "check the disk that holds this home"),
        StartError::Certificate(_) | StartError::Mailboxes(_) => Problem::unexpected(error),
    }
}

async fn serve_metrics(
    server: &mut Server,
    asked: Option<SocketAddr>,
) -> Result<SocketAddr, Problem> {
    let local = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let bound = match server.serve_metrics(asked.unwrap_or(local(USUAL_METRICS_PORT))).await {
        Err(_) if asked.is_none() => server.serve_metrics(local(0)).await,
        bound => bound,
    };
    bound.map_err(|error| {
        Kind::Conflict
            .because(format!("cannot serve metrics: {error}"), "give --metrics another address")
    })
}

fn greet(ready: &Ready, console: Console) -> Outcome {
    // Whatever waits at the other end of a pipe is a program.
    let json = console.json || !io::stdout().is_terminal();
    Console { json }.report(ready, |it| it.directions("Press Ctrl-C to stop."))
}

impl Ready {
    /// What its operator needs to know. The last sentence is `how_it_ends`.
    pub fn directions(&self, how_it_ends: &str) -> Vec<String> {
        let Self { hub, listen, metrics } = self;
        vec![
            format!("Your hub is running. Port {} must be open for TCP and UDP.", listen.port()),
            "Whoever has its address can use it. An admin lists it for a dossier with:".into(),
            format!("  tideline hubs DOSSIER --add '{hub}'"),
            format!("Its metrics are at {metrics}. {how_it_ends}"),
        ]
    }
}
