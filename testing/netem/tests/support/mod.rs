//! Real endpoints on the emulated network, shared by the tests and the measurements.

use anyhow::{Context, Result, ensure};
use tideline_net::{Config, Connection, Endpoint};
use tideline_netem::{Host, Link, Network};

/// An endpoint that serves [`exchange`].
pub struct Peer {
    pub host: Host,
    pub endpoint: Endpoint,
}

impl Peer {
    pub async fn join(network: &Network, link: Link) -> Result<Self> {
        Self::start(network, network.add_host(link)?).await
    }

    /// Starts on a fresh real socket. A host always has the same key.
    pub async fn start(network: &Network, host: Host) -> Result<Self> {
        let mut secret = [0; 32];
        secret[..2].copy_from_slice(&host.public_address().port().to_le_bytes());
        let config = Config::new(secret, "127.0.0.1:0".parse()?);
        let endpoint =
            Endpoint::bind(Config { advertise: Some(host.public_address()), ..config }).await?;
        network.attach(host, endpoint.listen_address());
        let server = endpoint.clone();
        tokio::spawn(async move {
            while let Some(connection) = server.accept().await {
                tokio::spawn(serve(connection));
            }
        });
        Ok(Self { host, endpoint })
    }

    pub async fn dial(&self, other: &Self) -> Result<Connection> {
        Ok(self.endpoint.dial(other.endpoint.key(), &other.endpoint.addresses()).await?)
    }
}

async fn serve(connection: Connection) -> Result<()> {
    connection.admit();
    loop {
        let (mut sender, mut receiver) = connection.accept_stream().await?;
        let request = receiver.receive(8).await?.context("no request")?;
        let down_bytes = usize::try_from(u64::from_le_bytes(request[..].try_into()?))?;
        sender.send(vec![7; down_bytes]).await?;
        let upload = receiver.receive(usize::MAX).await?.context("no upload")?;
        sender.send((upload.len() as u64).to_le_bytes().to_vec()).await?;
    }
}

/// Sends and fetches at once, and returns when the peer has confirmed that it has everything.
pub async fn exchange(connection: &Connection, up_bytes: usize, down_bytes: usize) -> Result<()> {
    let (mut sender, mut receiver) = connection.open_stream().await?;
    sender.send((down_bytes as u64).to_le_bytes().to_vec()).await?;
    let (_, download) =
        tokio::try_join!(sender.send(vec![9; up_bytes]), receiver.receive(down_bytes))?;
    ensure!(download == Some(vec![7; down_bytes]), "the download is wrong");
    let receipt = receiver.receive(8).await?;
    ensure!(receipt == Some((up_bytes as u64).to_le_bytes().to_vec()), "the receipt is wrong");
    Ok(())
}
