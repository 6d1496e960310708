//! As much of NAT-PMP (RFC 6886) as a host needs to have a UDP port forwarded to it.

use std::net::{Ipv4Addr, UdpSocket};

use anyhow::Result;

use crate::{backbone::UPLINK, namespace::nft};

/// Where a router listens for requests.
pub(crate) const PORT: u16 = 5351;
/// A host is given its own port plus this, so that a test can tell that it used the answer.
const PORT_SHIFT: u16 = 1000;

/// Answers requests until the process ends. Mappings never expire.
pub(crate) fn serve(socket: &UdpSocket, public: Ipv4Addr) -> Result<()> {
    let mut request = [0; 64];
    loop {
        let (length, host) = socket.recv_from(&mut request)?;
        // An answer begins with the version, the request's code plus 128, success and an uptime.
        let header = |code: u8| vec![0, code + 128, 0, 0, 0, 0, 0, 1];
        let answer = match request[..length] {
            [0, 0] => [header(0), public.octets().into()].concat(),
            [0, 1, 0, 0, high, low, _, _, ref lifetime @ ..] => {
                let inner = u16::from_be_bytes([high, low]);
                let (outer, ip) = (inner.wrapping_add(PORT_SHIFT), host.ip());
                let rule = format!("iifname {UPLINK} udp dport {outer} dnat ip to {ip}:{inner}");
                nft(&format!("add rule inet router prerouting {rule}"))?;
                [&header(1)[..], &[high, low], &outer.to_be_bytes(), lifetime].concat()
            }
            _ => continue,
        };
        socket.send_to(&answer, host)?;
    }
}
