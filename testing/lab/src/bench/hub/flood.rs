//! A removed member, who still has the hub's address and floods it from many connections.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, anyhow};
use futures_util::{SinkExt, StreamExt, stream};
use iroh_base::{PublicKey, SecretKey};
use iroh_relay::protos::relay::ClientToRelayMsg;
use tideline_harness::HubProcess;
use tideline_net::Hub;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpSocket},
    task::JoinSet,
};

/// Where the flood comes from. The honest clients are at 127.0.0.1.
const HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// How many packets a flooder writes at once.
const BATCH: usize = 256;

/// Connects this many flooders. The flood lasts until what is returned is dropped.
pub async fn start(hub: &HubProcess, flooders: usize) -> Result<JoinSet<Result<()>>> {
    let (listener, mut tasks) = (TcpListener::bind("127.0.0.1:0").await?, JoinSet::new());
    let address: Hub = hub.address().parse()?;
    let (key, password) = address.key().zip(address.password()).context("it is a plain relay")?;
    let detour = Hub::new(key, password, vec![listener.local_addr()?])?;
    tasks.spawn(forward_from_another_host(listener, hub.listen_address()));
    let mut clients = Vec::new();
    for _ in 0..flooders {
        let secret = SecretKey::from_bytes(&rand::random());
        let client = detour.connect(&secret).await.map_err(|error| anyhow!(error))?;
        clients.push((client, secret.public()));
    }
    clients.into_iter().for_each(|(client, key)| _ = tasks.spawn(flood(client, key)));
    Ok(tasks)
}

/// Sends itself the smallest packets, which cost the hub most for each byte.
async fn flood(client: tideline_net::RelayClient, key: PublicKey) -> Result<()> {
    let (mut sink, echoes) = client.split();
    let packet = ClientToRelayMsg::Datagrams { dst_endpoint_id: key, datagrams: [0].into() };
    let sending = async {
        loop {
            sink.send_all(&mut stream::repeat(packet.clone()).take(BATCH).map(Ok)).await?;
        }
    };
    tokio::join!(sending, echoes.count()).0
}

/// The relay's client cannot choose its own address, so its connections are passed on from [`HOST`].
async fn forward_from_another_host(listener: TcpListener, hub: SocketAddr) -> Result<()> {
    loop {
        let (mut inward, _) = listener.accept().await?;
        let socket = TcpSocket::new_v4()?;
        socket.bind((HOST, 0).into())?;
        let mut outward = socket.connect(hub).await?;
        // Nagle's algorithm would make each handshake take 90 ms.
        [&inward, &outward].into_iter().try_for_each(|stream| stream.set_nodelay(true))?;
        tokio::spawn(async move { copy_bidirectional(&mut inward, &mut outward).await });
    }
}
