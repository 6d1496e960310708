//! The mailboxes wait for a slow caller, and not for an idle one.

use std::time::Duration;

use anyhow::{Context, Result};
use tideline_core::Key;
use tideline_hub::Server;
use tideline_mailbox::{
    Request,
    limits::FRAME_BYTES,
    wire::{Audience, Collect, MailboxId, Parcel, WrappedKey},
};
use tideline_net::{Config, Connection, Endpoint};
use tideline_netem::{Link, Network};
use tokio::time::timeout;

/// Only so that a failure ends.
const PATIENCE: Duration = Duration::from_secs(50);
/// This takes eight seconds at 500 kbit/s, and a hub waits five for the next request.
const BODY_BYTES: usize = 500_000;

async fn ask(hub: &Server, connection: &Connection, request: Request) -> Result<Vec<u8>> {
    let (mut sender, mut receiver) = connection.open_stream().await?;
    sender.send(hub.address().password().context("it has no password")?.0.to_vec()).await?;
    sender.send(request.encode()).await?;
    receiver.receive(FRAME_BYTES).await?.context("there is no reply")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_is_taken_for_idle_only_once_its_reply_has_arrived() -> Result<()> {
    let here = ([127, 0, 0, 1], 0).into();
    let hub = Server::start(tideline_hub::Config::new([1; 32], here)).await?;
    let network = Network::start(1)?;
    let (near, far) = (network.add_host(Link::UNLIMITED)?, network.add_host(Link::UNLIMITED)?);
    let advertise = Some(near.public_address());
    let ana = Endpoint::bind(Config { advertise, ..Config::new([2; 32], here) }).await?;
    network.attach(near, ana.listen_address());
    network.attach(far, hub.mailbox_address());
    let hubs_key = hub.address().key().context("it has no key")?;
    let connection = ana.dial(hubs_key, &[far.public_address()]).await?;

    let (mailbox, id, body) = (MailboxId([1; 32]), [1; 32], vec![7; BODY_BYTES]);
    let audience = Audience::new([Key(ana.key())]);
    let post = Request::Exchange {
        mailbox,
        keys: vec![WrappedKey { id, wraps: vec![[0; 80]], audience }],
        parcels: vec![Parcel {
            key: id,
            label: Vec::new(),
            body_hash: [0; 32],
            signature: [0; 64],
            body,
        }],
        slip: None,
        is_urgent: false,
        collect: Collect::default(),
    };
    ask(&hub, &connection, post).await?;
    network.set_link(near, Link::new(100, 500, 500, 0.0));
    let reply =
        ask(&hub, &connection, Request::Fetch { mailbox, serials: vec![1], hashes: Vec::new() })
            .await?;
    assert!(reply.len() > BODY_BYTES);
    let ending = timeout(PATIENCE, connection.closed()).await?;
    assert!(format!("{ending:?}").contains("idle"), "{ending:?}");
    Ok(())
}
