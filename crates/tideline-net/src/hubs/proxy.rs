//! Which proxy leads to a hub, by the variables that curl and most other programs read.
//!
//! While a proxy works, no packet goes to the hub by another way. If the proxy itself fails, the hub's
//! mailboxes are dialled directly and the user is told, since a removal may be waiting there.
//! Whoever has the proxy resolve names too (`socks5h`, `socks4a`) is hiding, so that one is never passed over.

use std::fmt;

use hyper_util::client::proxy::matcher::Matcher;
use url::{Host, Url};

use crate::Cause;

/// curl's port for a proxy that names none.
const USUAL_PORT: u16 = 1080;

/// A proxy, as the environment names it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Proxy {
    pub url: Url,
    pub protocol: Protocol,
    /// Where it may be listening, the likeliest first.
    pub ports: Vec<u16>,
}

/// What a proxy speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Protocol {
    Http,
    Socks4,
    Socks5,
}

/// Why a proxy did not lead to a hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProxyFault {
    /// The setting is no URL of a proxy.
    #[error("HTTPS_PROXY or ALL_PROXY names something other than an HTTP or SOCKS proxy")]
    Setting,
    /// No connection to it could be made.
    #[error("the proxy that HTTPS_PROXY or ALL_PROXY names does not answer")]
    Absent,
    /// It wants a name and password, or others.
    #[error("the proxy did not take the name and password in HTTPS_PROXY or ALL_PROXY")]
    Login,
    /// Its rules keep it from the hub.
    #[error("the proxy does not allow connections to the hub")]
    Forbidden,
}

/// A proxy's failure, and what was done about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProxyTrouble {
    /// The latest failure.
    pub fault: ProxyFault,
    /// Whether the hub's mailboxes are dialled directly instead.
    pub is_passed_over: bool,
}

impl fmt::Display for ProxyTrouble {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let sequel = match self.is_passed_over {
            true => {
                ", so the hub is tried without the proxy, which shows it this computer's address"
            }
            false => "",
        };
        write!(formatter, "{}{sequel}", self.fault)
    }
}

impl Proxy {
    /// The proxy that `HTTPS_PROXY` or `ALL_PROXY` names, unless `NO_PROXY` exempts `target`.
    pub fn towards(target: &Url) -> Result<Option<Self>, ProxyFault> {
        Self::choose(target, |name| std::env::var(name).ok())
    }

    fn choose(
        target: &Url,
        variable: impl Fn(&str) -> Option<String>,
    ) -> Result<Option<Self>, ProxyFault> {
        let first = |names: &[&str]| {
            names.iter().find_map(|name| variable(name).filter(|it| !it.trim().is_empty()))
        };
        let Some(setting) = first(&["https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"]) else {
            return Ok(None);
        };
        let exemptions = first(&["no_proxy", "NO_PROXY"]).unwrap_or_default();
        if is_loopback(target) || is_exempt(target, &exemptions).or(Err(ProxyFault::Setting))? {
            return Ok(None);
        }
        Self::parse(setting.trim()).map(Some).ok_or(ProxyFault::Setting)
    }

    pub fn parse(setting: &str) -> Option<Self> {
        let scheme = if setting.contains("://") { "" } else { "http://" };
        let url = Url::parse(&format!("{scheme}{setting}")).ok().filter(Url::has_host)?;
        let protocol = match url.scheme() {
            "http" | "https" => Protocol::Http,
            "socks" | "socks4" | "socks4a" => Protocol::Socks4,
            "socks5" | "socks5h" => Protocol::Socks5,
            _ => return None,
        };
        let mut ports = vec![url.port_or_known_default().unwrap_or(USUAL_PORT)];
        // curl and browsers differ on where an HTTP proxy is that names no port.
        let names_port = url.port().is_some() || setting.trim_end_matches('/').ends_with(":80");
        ports.extend((url.scheme() == "http" && !names_port).then_some(USUAL_PORT));
        Some(Self { url, protocol, ports })
    }

    /// Whether a SOCKS proxy is given the hub's name, and not its address.
    pub fn resolves_names(&self) -> bool {
        matches!(self.url.scheme(), "socks4a" | "socks5h")
    }

    /// Its name or address, without brackets.
    pub fn host(&self) -> &str {
        self.url.host_str().unwrap_or_default().trim_matches(['[', ']'])
    }

    /// The name and password in its URL, if it has any.
    pub fn login(&self) -> Option<[String; 2]> {
        let login = [self.url.username(), self.url.password().unwrap_or_default()];
        let decode = |it| percent_encoding::percent_decode_str(it).decode_utf8_lossy().into_owned();
        (login != ["", ""]).then(|| login.map(decode))
    }
}

/// curl parts the exemptions at spaces too, and takes an IPv6 address with or without brackets.
fn is_exempt(target: &Url, exemptions: &str) -> Result<bool, Cause> {
    let exemptions = exemptions.replace(char::is_whitespace, ",").replace(['[', ']'], "");
    let matcher = Matcher::builder().all("http://proxy.invalid").no(exemptions).build_strict()?;
    Ok(matcher.intercept(&target.as_str().parse()?).is_none())
}

fn is_loopback(target: &Url) -> bool {
    match target.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(ip)) => ip.is_loopback(),
        Some(Host::Ipv6(ip)) => ip.is_loopback(),
        None => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn proxy_to(target: &str, variables: &[(&str, &str)]) -> Result<Option<String>, Cause> {
        let variable = |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.into());
        Ok(Proxy::choose(&target.parse()?, variable)?.map(|it| it.url.into()))
    }

    #[test]
    fn a_proxy_is_used_unless_the_hub_is_exempt_or_on_this_machine() -> Result<(), Cause> {
        let variables = [("HTTPS_PROXY", "ana:secret@proxy:3128"), ("no_proxy", "192.0.2.0/24")];
        let through_proxy = proxy_to("https://198.51.100.1", &variables)?;
        assert_eq!(through_proxy.as_deref(), Some("http://ana:secret@proxy:3128/"));
        assert_eq!(proxy_to("https://192.0.2.1", &variables)?, None);
        assert_eq!(proxy_to("https://127.0.0.1:8443", &variables)?, None);
        assert_eq!(proxy_to("https://198.51.100.1", &[("HTTPS_PROXY", "")])?, None);
        for exemptions in ["*", "example.org 2001:db8::1", "example.org, [2001:db8::1]"] {
            let variables = [("ALL_PROXY", "proxy"), ("NO_PROXY", exemptions)];
            assert_eq!(proxy_to("https://[2001:db8::1]", &variables)?, None, "{exemptions}");
        }
        Ok(())
    }

    #[test]
    fn a_setting_that_names_no_proxy_is_an_error() {
        assert!(proxy_to("https://198.51.100.1", &[("ALL_PROXY", "ftp://proxy")]).is_err());
    }

    #[test]
    fn ports_and_logins_are_read_as_curl_reads_them() {
        for (setting, protocol, ports) in [
            ("proxy", Protocol::Http, &[80, 1080][..]),
            ("HTTP://proxy:80/", Protocol::Http, &[80]),
            ("https://proxy", Protocol::Http, &[443]),
            ("socks4a://proxy", Protocol::Socks4, &[1080]),
            ("socks5h://[::1]:9050", Protocol::Socks5, &[9050]),
        ] {
            let proxy = Proxy::parse(setting).unwrap();
            assert_eq!((proxy.protocol, &proxy.ports[..]), (protocol, ports), "{setting}");
        }
        let login = Proxy::parse("OFFICE%5Cana:p%40ss@proxy:3128").unwrap().login();
        assert_eq!(login, Some(["OFFICE\\ana", "p@ss"].map(String::from)));
    }
}
