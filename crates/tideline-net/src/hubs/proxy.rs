//! Which HTTP proxy leads to a hub, by the variables that curl and most other programs read.

use hyper_util::client::proxy::matcher::Matcher;
use url::{Host, Url};

use crate::Cause;

/// The proxy that `HTTPS_PROXY` or `ALL_PROXY` names, unless `NO_PROXY` exempts `target`.
pub(super) fn from_environment(target: &Url) -> Result<Option<Url>, Cause> {
    choose(target, |name| std::env::var(name).ok())
}

/// A proxy that cannot be used is an error and is not passed over, since the user may be relying
/// on it to hide their address from the hub.
fn choose(target: &Url, variable: impl Fn(&str) -> Option<String>) -> Result<Option<Url>, Cause> {
    let first =
        |names: &[&str]| names.iter().find_map(|name| variable(name).filter(|it| !it.is_empty()));
    let Some(proxy) = first(&["https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"]) else {
        return Ok(None);
    };
    let exemptions = first(&["no_proxy", "NO_PROXY"]).unwrap_or_default();
    if is_loopback(target) || is_exempt(target, exemptions)? {
        return Ok(None);
    }
    let proxy = if proxy.contains("://") { proxy } else { format!("http://{proxy}") };
    let proxy = Url::parse(&proxy).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    Ok(Some(proxy.ok_or("HTTPS_PROXY or ALL_PROXY names something other than an HTTP proxy")?))
}

/// The value of the header that shows a proxy the name and password in its URL, if it has any.
pub(super) fn credentials(proxy: &Url) -> Result<Option<String>, Cause> {
    let matcher = Matcher::builder().all(proxy.to_string()).build_strict()?;
    let found = matcher.intercept(&"https://relay.invalid".parse()?);
    Ok(found.and_then(|it| Some(it.basic_auth()?.to_str().ok()?.to_owned())))
}

/// The matcher is asked only about the exemptions, as it would strip a proxy's URL of its password.
fn is_exempt(target: &Url, exemptions: String) -> Result<bool, Cause> {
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
        Ok(choose(&target.parse()?, variable)?.map(String::from))
    }

    #[test]
    fn a_proxy_is_used_unless_the_hub_is_exempt_or_on_this_machine() -> Result<(), Cause> {
        let variables = [("HTTPS_PROXY", "ana:secret@proxy:3128"), ("no_proxy", "192.0.2.0/24")];
        let through_proxy = proxy_to("https://198.51.100.1", &variables)?;
        assert_eq!(through_proxy.as_deref(), Some("http://ana:secret@proxy:3128/"));
        assert_eq!(proxy_to("https://192.0.2.1", &variables)?, None);
        assert_eq!(proxy_to("https://127.0.0.1:8443", &variables)?, None);
        assert_eq!(proxy_to("https://198.51.100.1", &[("HTTPS_PROXY", "")])?, None);
        Ok(())
    }

    #[test]
    fn a_proxy_that_cannot_be_used_is_not_passed_over() {
        assert!(proxy_to("https://198.51.100.1", &[("ALL_PROXY", "socks5://proxy")]).is_err());
    }
}
