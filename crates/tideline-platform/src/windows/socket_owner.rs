//! Whether a connection on loopback comes from the user who runs this peer. One that the system does
//! not vouch for may be anyone's.
//!
//! Windows lists the process that made each socket. That may have handed the socket on and ended, and one
//! of ours may have its id by now, so it must be older than the socket.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    os::windows::io::AsRawHandle,
    slice,
    time::{Duration, Instant},
};

use windows_sys::Win32::{
    Foundation::{ERROR_INSUFFICIENT_BUFFER, FILETIME},
    NetworkManagement::IpHelper::{
        GetExtendedTcpTable, MIB_TCP6ROW_OWNER_MODULE, MIB_TCPROW_OWNER_MODULE,
        TCP_TABLE_OWNER_MODULE_CONNECTIONS,
    },
    Networking::WinSock::{ADDRESS_FAMILY, AF_INET, AF_INET6},
    System::Threading::{GetProcessTimes, OpenProcess, PROCESS_QUERY_LIMITED_INFORMATION},
};

use super::{
    calls::{no_error, owned, worked},
    user,
};

/// A table that changes while it is read can outgrow its buffer, or leave out a row, so it is read this often.
const READINGS: usize = 16;

struct Socket {
    /// Its own first.
    ends: [SocketAddr; 2],
    process: u32,
    /// Wine gives 0.
    made_at: i64,
}

/// How long an asking is likely to take.
pub fn likely_wait() -> Duration {
    Duration::ZERO
}

/// Whether the far end of a connection that this process accepted is its own user's. The connection
/// was open at `asked`.
pub fn is_own_users(near: SocketAddr, far: SocketAddr, _asked: Instant) -> bool {
    let theirs = (0..READINGS).find_map(|_| sockets().find(|it| it.ends == [far, near]));
    theirs.is_some_and(|it| is_ours(&it).unwrap_or(false))
}

fn is_ours(socket: &Socket) -> io::Result<bool> {
    let mut times = [FILETIME::default(); 4];
    let [started, ended, kernel, user] = &mut times;
    // SAFETY: the handle is a new one, and is open during the calls.
    let user = unsafe {
        let process = owned(OpenProcess(PROCESS_QUERY_LIMITED_INFORMATION, 0, socket.process))?;
        worked(GetProcessTimes(process.as_raw_handle(), started, ended, kernel, user))?;
        user::of_process(process.as_raw_handle())?
    };
    let started_at = i64::from(started.dwHighDateTime) << 32 | i64::from(started.dwLowDateTime);
    Ok(user == user::own()? && (socket.made_at == 0 || started_at <= socket.made_at))
}

fn sockets() -> impl Iterator<Item = Socket> {
    let end = |ip: IpAddr, port: u32| SocketAddr::new(ip.to_canonical(), u16::from_be(port as u16));
    let short = table::<MIB_TCPROW_OWNER_MODULE>(AF_INET).into_iter().map(move |row| Socket {
        ends: [(row.dwLocalAddr, row.dwLocalPort), (row.dwRemoteAddr, row.dwRemotePort)]
            .map(|(ip, port)| end(ip.to_ne_bytes().into(), port)),
        process: row.dwOwningPid,
        made_at: row.liCreateTimestamp,
    });
    let long = table::<MIB_TCP6ROW_OWNER_MODULE>(AF_INET6).into_iter().map(move |row| Socket {
        ends: [(row.ucLocalAddr, row.dwLocalPort), (row.ucRemoteAddr, row.dwRemotePort)]
            .map(|(ip, port)| end(ip.into(), port)),
        process: row.dwOwningPid,
        made_at: row.liCreateTimestamp,
    });
    short.chain(long)
}

/// `Row` is the structure of plain numbers that goes with `family`. A table that cannot be read is empty.
fn table<Row: Copy>(family: ADDRESS_FAMILY) -> Vec<Row> {
    let mut bytes = 0;
    for _ in 0..READINGS {
        // A count comes first, padded to eight bytes.
        let mut words = vec![0_u64; 1 + bytes as usize / 4];
        bytes = size_of_val(&words[..]) as u32;
        let (place, class) = (words.as_mut_ptr().cast(), TCP_TABLE_OWNER_MODULE_CONNECTIONS);
        // SAFETY: no more than `bytes` are written.
        let code =
            unsafe { GetExtendedTcpTable(place, &raw mut bytes, 0, family.into(), class, 0) };
        if no_error(code).is_ok() {
            let count = (words[0] as u32 as usize).min(size_of_val(&words[1..]) / size_of::<Row>());
            // SAFETY: so many rows lie in the buffer, which is aligned for them.
            return unsafe { slice::from_raw_parts(words[1..].as_ptr().cast(), count) }.to_vec();
        } else if code != ERROR_INSUFFICIENT_BUFFER {
            break;
        }
    }
    Vec::new()
}
