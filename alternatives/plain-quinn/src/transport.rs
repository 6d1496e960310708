//! The contenders, each reduced to serving and dialling.

use std::{any::Any, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use quinn::rustls::{RootCertStore, pki_types::CertificateDer};
use tideline_net::{Config, Endpoint};

const LOOPBACK: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);
/// The same as in `tideline-net`.
const KEEP_ALIVE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Transport {
    /// `tideline-net` on iroh's own socket
    Iroh,
    /// `tideline-net` with an advertised address
    Pinned,
    /// quinn with self-signed certificates, and no proof of the dialler's key
    Quinn,
}

impl Transport {
    /// Starts a partner, and returns a line that holds its address and its key or certificate.
    pub async fn serve(self, name: u8) -> Result<String> {
        let (address, identity) =
            if self == Self::Quinn { serve_quinn(name)? } else { self.serve_iroh(name).await? };
        Ok(format!("{address} {}", hex::encode(identity)))
    }

    /// Dials every partner from one endpoint. The connections last as long as what is returned.
    pub async fn dial_all(self, lines: &[String]) -> Result<Box<dyn Any>> {
        let parse = |line: &String| {
            let (address, identity) = line.split_once(' ').context("no identity")?;
            Ok((address.parse()?, hex::decode(identity)?))
        };
        let partners = lines.iter().map(parse).collect::<Result<Vec<_>>>()?;
        if self == Self::Quinn {
            dial_quinn(partners).await
        } else {
            self.dial_iroh(partners).await
        }
    }

    async fn bind_iroh(self, name: u8) -> Result<Endpoint> {
        let advertise = (self == Self::Pinned).then(|| SocketAddr::new(LOOPBACK.ip(), 9));
        Ok(Endpoint::bind(Config { advertise, ..Config::new([name; 32], LOOPBACK) }).await?)
    }

    async fn serve_iroh(self, name: u8) -> Result<Partner> {
        let endpoint = self.bind_iroh(name).await?;
        let partner = (endpoint.listen_address(), endpoint.key().to_vec());
        tokio::spawn(async move { Some(endpoint.accept().await?.closed().await) });
        Ok(partner)
    }

    async fn dial_iroh(self, partners: Vec<Partner>) -> Result<Box<dyn Any>> {
        let endpoint = self.bind_iroh(0).await?;
        let mut connections = Vec::new();
        for (address, key) in partners {
            connections.push(endpoint.dial(key[..].try_into()?, &[address]).await?);
        }
        Ok(Box::new((endpoint, connections)))
    }
}

type Partner = (SocketAddr, Vec<u8>);

fn serve_quinn(name: u8) -> Result<Partner> {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
    let certificate = rcgen::CertificateParams::new([format!("peer{name}")])?.self_signed(&key)?;
    let config =
        quinn::ServerConfig::with_single_cert(vec![certificate.der().clone()], key.into())?;
    let endpoint = quinn::Endpoint::server(config, LOOPBACK)?;
    let partner = (endpoint.local_addr()?, certificate.der().to_vec());
    tokio::spawn(async move { Some(endpoint.accept().await?.await.ok()?.closed().await) });
    Ok(partner)
}

async fn dial_quinn(partners: Vec<Partner>) -> Result<Box<dyn Any>> {
    let endpoint = quinn::Endpoint::client(LOOPBACK)?;
    let mut transport = quinn::TransportConfig::default();
    transport.keep_alive_interval(Some(KEEP_ALIVE));
    let transport = Arc::new(transport);
    let mut connections = Vec::new();
    for (name, (address, certificate)) in (1..).zip(partners) {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from(certificate))?;
        let mut config = quinn::ClientConfig::with_root_certificates(Arc::new(roots))?;
        config.transport_config(transport.clone());
        connections.push(endpoint.connect_with(config, address, &format!("peer{name}"))?.await?);
    }
    Ok(Box::new((endpoint, connections)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn every_contender_connects() -> Result<()> {
        for transport in [Transport::Iroh, Transport::Pinned, Transport::Quinn] {
            transport.dial_all(&[transport.serve(1).await?, transport.serve(2).await?]).await?;
        }
        Ok(())
    }
}
