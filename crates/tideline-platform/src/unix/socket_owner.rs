//! Whether a connection on loopback comes from the user who runs this peer. One that the system does
//! not vouch for may be anyone's.

use std::{
    fs,
    net::{IpAddr, SocketAddr},
    time::Instant,
};

use super::lsof;
pub use super::lsof::likely_wait;

/// Where Linux lists its sockets.
const TABLES: [&str; 2] = ["/proc/net/tcp", "/proc/net/tcp6"];
/// Root can read the home anyway, and often runs whatever forwards a port.
const ROOT: u32 = 0;

/// A table that changes while it is read can leave out a row, so it is read this often before a
/// socket is taken not to be there.
const READINGS: usize = 16;

/// The two ends of a socket, its own first, and its user. One that nobody has open has no user.
type Socket = ([SocketAddr; 2], Option<u32>);

/// Whether the far end of a connection that this process accepted is its own user's. The connection
/// was open at `asked`.
pub fn is_own_users(near: SocketAddr, far: SocketAddr, asked: Instant) -> bool {
    let read = || TABLES.map(|path| fs::read_to_string(path).unwrap_or_default()).concat();
    is_own_users_by(read, || lsof::list(near.port(), asked), near, far)
}

fn is_own_users_by(
    read_table: impl Fn() -> String,
    list: impl FnOnce() -> String,
    near: SocketAddr,
    far: SocketAddr,
) -> bool {
    for _ in 0..READINGS {
        let sockets = Vec::from_iter(read_table().lines().filter_map(socket));
        if sockets.is_empty() {
            return judge(&listed_sockets(&list()), near, far).unwrap_or(false);
        }
        if let Some(is_own) = judge(&sockets, near, far) {
            return is_own;
        }
    }
    false
}

/// Whether the far end is this user's, if these sockets say.
fn judge(sockets: &[Socket], near: SocketAddr, far: SocketAddr) -> Option<bool> {
    let owner = |ends| sockets.iter().find(|it| it.0 == ends).map(|it| it.1);
    match (owner([far, near]), owner([near, far])) {
        (Some(Some(ROOT)), _) => Some(true),
        (Some(theirs), Some(ours)) => Some(theirs.is_some() && theirs == ours),
        // The connection has ended, and nobody is waiting for the answer.
        (None, None) => Some(false),
        _ => None,
    }
}

/// Each line of `lsof`'s begins with a letter: `u` for the user of the sockets that follow, `n` for one's
/// ends.
fn listed_sockets(list: &str) -> Vec<Socket> {
    let mut user = None;
    let socket = |line: &str| {
        if let Some(number) = line.strip_prefix('u') {
            user = number.parse().ok();
        }
        let (own, other) = line.strip_prefix('n')?.split_once("->")?;
        Some(([own.parse().ok()?, other.parse().ok()?], user))
    };
    list.lines().filter_map(socket).collect()
}

/// The socket in a row of the table.
fn socket(row: &str) -> Option<Socket> {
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
    use std::{
        cell::Cell,
        net::{TcpListener, TcpStream},
        process::Command,
    };

    use super::*;

    const OURS: &str = "0: 0100007F:0050 0100007F:0051 01 0:0 0:0 0 1000 0 7";

    fn is_own(read_table: impl Fn() -> String, list: &str) -> bool {
        let [near, far] = [80, 81].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        is_own_users_by(read_table, || list.into(), near, far)
    }

    #[test]
    fn only_an_open_socket_of_our_own_user_or_of_root_is_ours() {
        let is_ours = |host: &str, user: u32, inode: u32| {
            let theirs = format!("1: {host}:0051 {host}:0050 01 0:0 0:0 0 {user} 0 {inode}");
            is_own(|| format!("{OURS}\n{theirs}"), "")
        };
        for host in ["0100007F", "0000000000000000FFFF00000100007F"] {
            assert!(is_ours(host, 1000, 8) && is_ours(host, ROOT, 8));
            assert!(!is_ours(host, 1001, 8) && !is_ours(host, ROOT, 0));
        }
    }

    #[test]
    fn a_far_end_is_ours_only_if_some_reading_lists_it() {
        let both = format!("{OURS}\n1: 0100007F:0051 0100007F:0050 01 0:0 0:0 0 1000 0 8");
        assert!(!is_own(|| OURS.into(), ""));
        let readings = Cell::new(0);
        let is_late = || readings.replace(readings.get() + 1) > 3;
        assert!(is_own(|| if is_late() { &both } else { OURS }.into(), ""));
    }

    #[test]
    fn another_user_is_known_on_a_system_that_has_no_table_of_sockets() {
        let ours = "p7\nu501\nf9\nn127.0.0.1:80->127.0.0.1:81\n";
        let both = |user: u32| format!("{ours}p8\nu{user}\nf3\nn127.0.0.1:81->127.0.0.1:80\n");
        for list in ["", ours, &both(502)] {
            assert!(!is_own(String::new, list), "he is taken for the owner");
        }
        assert!(is_own(String::new, &both(501)));
    }

    #[test]
    fn the_owner_is_known_on_a_system_that_has_no_table_of_sockets() {
        if Command::new("lsof").arg("-v").output().is_err() {
            assert!(std::env::var_os("CI").is_none(), "lsof is not installed");
            return eprintln!("skipped: it needs lsof");
        }
        // A machine may lack IPv6.
        for listener in ["127.0.0.1:0", "[::1]:0"].into_iter().flat_map(TcpListener::bind) {
            let near = listener.local_addr().unwrap();
            let connect = || (TcpStream::connect(near).unwrap(), listener.accept().unwrap());
            let is_own = |far, asked| {
                is_own_users_by(String::new, || lsof::list(near.port(), asked), near, far)
            };
            let (_browser, (_accepted, far)) = connect();
            let asked = Instant::now();
            assert!(is_own(far, asked));
            let (_later, (_accepted, far)) = connect();
            assert!(!is_own(far, asked), "one run did not answer all who waited for it");
            assert!(is_own(far, Instant::now()));
        }
    }
}
