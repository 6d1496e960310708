//! An HTTP proxy that only makes tunnels, as an office has for HTTPS.

use std::{
    io::{self, BufRead, BufReader, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    thread,
};

/// Serves tunnels to IP addresses until the process ends.
pub(crate) fn serve(listener: &TcpListener) {
    for client in listener.incoming().flatten() {
        thread::spawn(move || tunnel(&client));
    }
}

fn tunnel(mut client: &TcpStream) -> io::Result<()> {
    let mut from_client = BufReader::new(client);
    let head = (&mut from_client).lines().map_while(Result::ok).take_while(|it| !it.is_empty());
    let Some(target) = Vec::from_iter(head).first().and_then(|line| target_of(line)) else {
        return client.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n");
    };
    let server = TcpStream::connect(target)?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    client.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
    thread::scope(|scope| {
        scope.spawn(|| forward(&server, client));
        forward(from_client, &server)
    })
}

fn target_of(request_line: &str) -> Option<SocketAddr> {
    request_line.strip_prefix("CONNECT ")?.split(' ').next()?.parse().ok()
}

fn forward(mut from: impl io::Read, mut to: &TcpStream) -> io::Result<()> {
    let copied = io::copy(&mut from, &mut to);
    to.shutdown(Shutdown::Both).and(copied.map(drop))
}
