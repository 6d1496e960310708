//! The transport, on real sockets.

mod connections;
mod local_network;
mod motion;
mod routers;
mod streams;

use anyhow::{Context, Result, ensure};
use tideline_net::{Config, Connection, Endpoint};

/// A peer on a free port of loopback, whose secret is `name` repeated.
fn loopback(name: u8) -> Config {
    Config::new([name; 32], ([127, 0, 0, 1], 0).into())
}

/// Both ends of a connection, which the acceptor has not admitted.
async fn connect(dialler: &Endpoint, acceptor: &Endpoint) -> Result<(Connection, Connection)> {
    let outgoing = dialler.dial(acceptor.key(), &acceptor.addresses()).await?;
    Ok((outgoing, acceptor.accept().await.context("closed")?))
}

/// Fails unless a frame gets from one end to the other.
async fn carries_a_frame(from: &Connection, to: &Connection) -> Result<()> {
    from.open_stream().await?.0.send(&b"hello"[..]).await?;
    let frame = to.accept_stream().await?.1.receive(5).await?;
    ensure!(frame.as_deref() == Some(b"hello"), "{frame:?} arrived");
    Ok(())
}
