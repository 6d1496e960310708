//! Asking a proxy for passage to a hub, without sending it a refused password again and again.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, PoisonError},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::lookup_host,
    time::{Instant, timeout},
};
use tokio_socks::tcp::{Socks4Stream, Socks5Stream};
use url::Url;

use super::{
    proxy::{Protocol, Proxy, ProxyFault},
    tunnel::{Tunnel, host_and_port},
};
use crate::{Cause, limits};

/// What one proxy has made of its login. Every link of the process shares it, as they do the environment.
#[derive(Default)]
struct Login {
    /// When it was last refused, unless it has been accepted since.
    refused_at: Mutex<Option<Instant>>,
    /// Links take turns, so that one refusal stops the others.
    turn: tokio::sync::Mutex<()>,
}

impl Proxy {
    /// Fails while a refusal of the login is fresh. A directory locks an account after a few wrong tries.
    pub fn check_login(&self) -> Result<(), ProxyFault> {
        let refused_at = *self.shared_login().refused_at.lock().or(Err(ProxyFault::Login))?;
        match refused_at.is_some_and(|at| at.elapsed() < limits::PROXY_LOGIN_REST) {
            true => Err(ProxyFault::Login),
            false => Ok(()),
        }
    }

    /// Has the proxy at the end of `tunnel` lead it on to the host of `to`.
    pub async fn ask_for_passage(&self, tunnel: &mut Tunnel, to: &Url) -> Result<(), Cause> {
        let login = self.shared_login();
        let turn = async { timeout(limits::PROXY_TURN, login.turn.lock()).await.ok() };
        let _turn = if self.login().is_some() { turn.await } else { None };
        self.check_login()?;
        let outcome = match self.protocol {
            Protocol::Http => self.ask_by_http(tunnel, to).await,
            Protocol::Socks4 | Protocol::Socks5 => self.ask_by_socks(tunnel, to).await,
        };
        if outcome.as_ref().is_err_and(|it| it.downcast_ref() == Some(&ProxyFault::Login)) {
            *login.refused_at.lock().unwrap_or_else(PoisonError::into_inner) = Some(Instant::now());
        }
        outcome
    }

    fn shared_login(&self) -> Arc<Login> {
        static LOGINS: Mutex<BTreeMap<Url, Arc<Login>>> = Mutex::new(BTreeMap::new());
        let mut logins = LOGINS.lock().unwrap_or_else(PoisonError::into_inner);
        logins.entry(self.url.clone()).or_default().clone()
    }

    async fn ask_by_http(&self, tunnel: &mut Tunnel, to: &Url) -> Result<(), Cause> {
        let place = host_and_port(to)?;
        let login = self.login().map(|it| BASE64_STANDARD.encode(it.join(":")));
        let login = login.map(|it| format!("Proxy-Authorization: Basic {it}\r\n"));
        let login = login.unwrap_or_default();
        let request = format!("CONNECT {place} HTTP/1.1\r\nHost: {place}\r\n{login}\r\n");
        tunnel.write_all(request.as_bytes()).await?;
        tunnel.flush().await?;
        loop {
            match read_status(tunnel).await? {
                100..200 => {}
                200..300 => return Ok(()),
                401 | 407 => return Err(ProxyFault::Login.into()),
                400..408 => return Err(ProxyFault::Forbidden.into()),
                status => return Err(format!("the proxy could not reach it ({status})").into()),
            }
        }
    }

    async fn ask_by_socks(&self, tunnel: &mut Tunnel, to: &Url) -> Result<(), Cause> {
        use tokio_socks::Error as E;
        let mut place = host_and_port(to)?;
        if !self.resolves_names() {
            let first = lookup_host(&place).await?.min_by_key(|it| it.is_ipv6());
            place = first.ok_or("its name has no address")?.to_string();
        }
        let outcome = match (self.protocol, self.login()) {
            (Protocol::Socks5, Some([name, password])) => {
                Socks5Stream::connect_with_password_and_socket(tunnel, place, &name, &password)
                    .await
                    .map(drop)
            }
            (Protocol::Socks5, None) => {
                Socks5Stream::connect_with_socket(tunnel, place).await.map(drop)
            }
            (_, Some([name, _])) => {
                Socks4Stream::connect_with_userid_and_socket(tunnel, place, &name).await.map(drop)
            }
            (_, None) => Socks4Stream::connect_with_socket(tunnel, place).await.map(drop),
        };
        outcome.map_err(|error| match error {
            E::PasswordAuthFailure(_)
            | E::AuthorizationRequired
            | E::NoAcceptableAuthMethods
            | E::InvalidUserIdAuthFailure => ProxyFault::Login.into(),
            E::ConnectionNotAllowedByRuleset => ProxyFault::Forbidden.into(),
            other => format!("the proxy could not reach it ({other})").into(),
        })
    }
}

/// Reads the head of a reply, and not a byte of what follows it. A line may end in a bare line feed.
async fn read_status(tunnel: &mut Tunnel) -> Result<u16, Cause> {
    let mut head = Vec::new();
    while !head.ends_with(b"\n\r\n") && !head.ends_with(b"\n\n") {
        if head.len() == limits::PROXY_REPLY_BYTES {
            return Err("the proxy's reply is too long".into());
        }
        head.push(tunnel.read_u8().await?);
    }
    let status = String::from_utf8_lossy(&head).split_whitespace().nth(1).map(str::parse);
    Ok(status.and_then(Result::ok).ok_or("the proxy does not speak HTTP")?)
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;

    use super::*;

    /// What a proxy that makes this reply is sent, and the first byte after the reply, or the failure.
    async fn ask(setting: &str, reply: &[u8]) -> (Vec<u8>, Result<u8, String>) {
        let (near, mut far) = duplex(1024);
        let (mut tunnel, mut sent): (Tunnel, _) = (Box::new(near), Vec::new());
        far.write_all(&[reply, b"!"].concat()).await.unwrap();
        let (proxy, to) = (Proxy::parse(setting).unwrap(), "https://192.0.2.1".parse().unwrap());
        let outcome = match proxy.ask_for_passage(&mut tunnel, &to).await {
            Ok(()) => Ok(tunnel.read_u8().await.unwrap()),
            Err(error) => Err(error.to_string()),
        };
        drop(tunnel);
        far.read_to_end(&mut sent).await.unwrap();
        (sent, outcome)
    }

    #[tokio::test]
    async fn a_reply_is_read_however_its_lines_end() {
        for reply in [
            "HTTP/1.0 200 Connection established\nVia: office\n\n",
            "HTTP/1.1 200\r\n\n",
            "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\n\r\n",
        ] {
            assert_eq!(ask("proxy:1", reply.as_bytes()).await.1, Ok(b'!'), "{reply}");
        }
    }

    #[tokio::test]
    async fn a_socks_proxy_is_shown_its_password_and_asked_for_the_hub() {
        let (sent, outcome) =
            ask("socks5h://a:b@proxy", b"\x05\x02\x01\0\x05\0\0\x01\0\0\0\0\0\0").await;
        assert!(sent.ends_with(b"\x01\x01a\x01b\x05\x01\0\x01\xc0\0\x02\x01\x01\xbb"), "{sent:?}");
        assert_eq!(outcome, Ok(b'!'));
        let (sent, outcome) = ask("socks4://proxy", b"\0\x5a\0\0\0\0\0\0").await;
        assert_eq!((&sent[..], outcome), (&b"\x04\x01\x01\xbb\xc0\0\x02\x01\0"[..], Ok(b'!')));
    }

    #[tokio::test]
    async fn a_refused_password_is_not_sent_again() {
        for (setting, refusal) in [
            ("ana:old@proxy:2", &b"HTTP/1.1 407 Who are you\r\n\r\n"[..]),
            ("socks5://ana:old@proxy:2", b"\x05\x02\x01\x01"),
        ] {
            let refused = Err(ProxyFault::Login.to_string());
            assert_eq!(ask(setting, refusal).await.1, refused);
            assert_eq!(ask(setting, refusal).await, (Vec::new(), refused));
        }
    }
}
