//! Whether a connection on loopback comes from another user of this machine. Only Linux says.

use std::{
    fs,
    net::{IpAddr, SocketAddr},
};

const TABLES: [&str; 2] = ["/proc/net/tcp", "/proc/net/tcp6"];
/// Root can read the home anyway, and often runs whatever forwards a port.
const ROOT: u32 = 0;

/// A table that changes while it is read can leave out a row, so it is read this often before a
/// socket is taken not to be there.
const READINGS: usize = 16;

/// Whether the far end of a connection that this process accepted belongs to someone else.
pub(crate) fn is_another_users(near: SocketAddr, far: SocketAddr) -> bool {
    let read = || TABLES.map(|path| fs::read_to_string(path).unwrap_or_default()).concat();
    is_another_users_by(read, near, far)
}

/// A far end that is never listed is outside this system, as is a browser on the host of a virtual
/// machine. It may well be the owner's.
fn is_another_users_by(read: impl Fn() -> String, near: SocketAddr, far: SocketAddr) -> bool {
    (0..READINGS).find_map(|_| judge(&read(), near, far)).unwrap_or(false)
}

/// Whether the far end is someone else's, if one reading of the table says.
fn judge(table: &str, near: SocketAddr, far: SocketAddr) -> Option<bool> {
    let sockets = Vec::from_iter(table.lines().filter_map(socket));
    let owner = |ends| sockets.iter().find(|it| it.0 == ends).map(|it| it.1);
    match (owner([far, near]), owner([near, far])) {
        (Some(Some(ROOT)), _) => Some(false),
        (Some(theirs), Some(ours)) => Some(theirs.is_none() || theirs != ours),
        // The connection has ended, and nobody is waiting for the answer.
        (None, None) if !sockets.is_empty() => Some(true),
        _ => None,
    }
}

/// The two ends of a socket, its own first, and its user. One that nobody has open has no user.
fn socket(row: &str) -> Option<([SocketAddr; 2], Option<u32>)> {
    match Vec::from_iter(row.split_whitespace())[..] {
        [_, own, other, _, _, _, _, user, _, inode, ..] => {
            Some(([address(own)?, address(other)?], user.parse().ok().filter(|_| inode != "0")))
        }
        _ => None,
    }
}

/// The kernel prints each four bytes of an address as a number in the machine's own order.
fn address(written: &str) -> Option<SocketAddr> {
    let (words, port) = written.split_once(':')?;
    let mut bytes = hex::decode(words).ok()?;
    if cfg!(target_endian = "little") {
        bytes.chunks_mut(4).for_each(<[u8]>::reverse);
    }
    let short = <[u8; 4]>::try_from(&bytes[..]).map(IpAddr::from);
    let ip = short.or(<[u8; 16]>::try_from(&bytes[..]).map(IpAddr::from)).ok()?;
    Some(SocketAddr::new(ip.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

#[cfg(all(test, target_endian = "little"))]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn only_an_open_socket_of_our_own_user_or_of_root_is_ours() {
        let [near, far] = [80, 81].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let is_foreign = |host: &str, user: u32, inode: u32| {
            let ours = "0: 0100007F:0050 0100007F:0051 01 0:0 0:0 0 1000 0 7";
            let theirs = format!("1: {host}:0051 {host}:0050 01 0:0 0:0 0 {user} 0 {inode}");
            is_another_users_by(|| format!("{ours}\n{theirs}"), near, far)
        };
        for host in ["0100007F", "0000000000000000FFFF00000100007F"] {
            assert!(!is_foreign(host, 1000, 8) && !is_foreign(host, ROOT, 8));
            assert!(is_foreign(host, 1001, 8) && is_foreign(host, ROOT, 0));
        }
    }

    #[test]
    fn a_far_end_is_outside_this_system_only_if_no_reading_lists_it() {
        let [near, far] = [80, 81].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let ours = "0: 0100007F:0050 0100007F:0051 01 0:0 0:0 0 1000 0 7";
        let both = format!("{ours}\n1: 0100007F:0051 0100007F:0050 01 0:0 0:0 0 1001 0 8");
        assert!(!is_another_users_by(|| ours.into(), near, far));
        let readings = Cell::new(0);
        let is_late = || readings.replace(readings.get() + 1) > 3;
        assert!(is_another_users_by(|| if is_late() { &both } else { ours }.into(), near, far));
    }

    #[test]
    #[should_panic(expected = "he is taken for the owner")] // Known bug.
    fn another_user_is_known_on_a_system_that_has_no_table_of_sockets() {
        let [near, far] = [80, 81].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        assert!(is_another_users_by(String::new, near, far), "he is taken for the owner");
    }
}
