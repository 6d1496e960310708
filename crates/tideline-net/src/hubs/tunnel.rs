//! The stream of bytes that leads to a plain relay: TCP, perhaps through a proxy, and perhaps under TLS.

use std::sync::Arc;

use futures_util::future::select_ok;
use rustls::{ClientConfig, pki_types::ServerName};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpStream, lookup_host},
    time::sleep,
};
use tokio_rustls::TlsConnector;
use url::Url;

use super::proxy;
use crate::{Cause, limits};

pub(super) trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

pub(super) type Tunnel = Box<dyn Duplex>;

pub(super) async fn open(to: &Url, proxy: Option<Url>, tls: ClientConfig) -> Result<Tunnel, Cause> {
    let tls = TlsConnector::from(Arc::new(tls));
    let mut tunnel: Tunnel = Box::new(dial(proxy.as_ref().unwrap_or(to)).await?);
    if let Some(proxy) = proxy {
        tunnel = secure(tunnel, &proxy, &tls).await?;
        ask_for_passage(&mut tunnel, &proxy, to).await?;
    }
    secure(tunnel, to, &tls).await
}

/// Tries a host's addresses a moment apart, so that one which is silent does not hold up the rest.
async fn dial(url: &Url) -> Result<TcpStream, Cause> {
    let attempts = lookup_host(host_and_port(url)?).await?.zip(0..).map(|(address, nth)| {
        Box::pin(async move {
            sleep(limits::RELAY_ADDRESS_STAGGER * nth).await;
            TcpStream::connect(address).await
        })
    });
    let attempts = Some(Vec::from_iter(attempts)).filter(|it| !it.is_empty());
    let (stream, _) = select_ok(attempts.ok_or("its name has no address")?).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// Begins TLS, if `url` calls for it.
async fn secure(tunnel: Tunnel, url: &Url, tls: &TlsConnector) -> Result<Tunnel, Cause> {
    if url.scheme() != "https" {
        return Ok(tunnel);
    }
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    Ok(Box::new(tls.connect(ServerName::try_from(host.to_owned())?, tunnel).await?))
}

async fn ask_for_passage(tunnel: &mut Tunnel, proxy: &Url, to: &Url) -> Result<(), Cause> {
    let place = host_and_port(to)?;
    let credentials = proxy::credentials(proxy)?.map(|it| format!("Proxy-Authorization: {it}\r\n"));
    let credentials = credentials.unwrap_or_default();
    let request = format!("CONNECT {place} HTTP/1.1\r\nHost: {place}\r\n{credentials}\r\n");
    tunnel.write_all(request.as_bytes()).await?;
    tunnel.flush().await?;
    let mut reply = Vec::new();
    while !reply.ends_with(b"\r\n\r\n") && reply.len() < limits::PROXY_REPLY_BYTES {
        reply.push(tunnel.read_u8().await?);
    }
    match reply.split(|&byte| byte == b' ').nth(1) {
        Some([b'2', ..]) => Ok(()),
        _ => Err("the proxy refused to connect to it".into()),
    }
}

fn host_and_port(url: &Url) -> Result<String, Cause> {
    let (host, port) = url.host_str().zip(url.port_or_known_default()).ok_or("it names no host")?;
    Ok(format!("{host}:{port}"))
}

#[cfg(test)]
mod tests {
    use tokio::{io::AsyncBufReadExt, net::TcpListener};

    use super::*;
    use crate::Hub;

    #[tokio::test]
    async fn a_proxy_is_shown_its_password_and_asked_for_the_relay() -> Result<(), Cause> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let proxy = format!("http://ana:secret@{}", listener.local_addr()?).parse()?;
        let relay = "http://relay.invalid/";
        let (to, tls) = (relay.parse()?, relay.parse::<Hub>()?.tls()?);
        let serve = async {
            let (mut stream, mut request) =
                (tokio::io::BufReader::new(listener.accept().await?.0), String::new());
            while stream.read_line(&mut request).await? > 2 {}
            stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n!").await?;
            Ok::<_, Cause>(request)
        };
        let (request, mut tunnel) = tokio::try_join!(serve, open(&to, Some(proxy), tls))?;
        assert!(request.starts_with("CONNECT relay.invalid:80 "), "{request}");
        assert!(request.contains("Proxy-Authorization: Basic YW5hOnNlY3JldA==\r\n"), "{request}");
        assert_eq!(tunnel.read_u8().await?, b'!');
        Ok(())
    }
}
