"""A fixed bug. It was this: a laptop whose HTTPS_PROXY names a proxy still sends UDP straight to its hub, and so shows the hub its own address.

Right result: while an HTTP, HTTPS or SOCKS proxy works, the laptop syncs and no packet goes from it to the hub. If the proxy is down, the command says
that it went past it, or with socks5h fails and sends nothing. With CONTROL=1 the laptop's own firewall stops UDP.
Needs: root, unshare, nsenter, ip, nft, openssl
"""
from wires import *
from office import *
import socket, ssl

PROXY = "10.77.0.250"


def serve(client: socket.socket) -> None:
    """Makes one tunnel, for SOCKS 5 or for HTTP. Its lines end in bare line feeds."""
    with client, contextlib.suppress(OSError):
        request = client.recv(1024)
        if request[0] == 5:
            client.sendall(b"\5\0")
            request, reply = client.recv(1024), b"\5\0\0\1" + bytes(6)
            place = socket.inet_ntoa(request[4:8]), int.from_bytes(request[8:], "big")
        else:
            place, reply = tuple(request.split()[1].decode().split(":")), b"HTTP/1.0 200 OK\n\n"
        with socket.create_connection(place) as hub:
            client.sendall(reply)
            while data := (ready := select.select([client, hub], [], [])[0][0]).recv(1 << 16):
                (hub if ready is client else client).sendall(data)


def proxy(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()


def secure(listener: socket.socket) -> socket.socket:
    """The listener with a certificate of its own, which it leaves in `proxy.pem`."""
    names = ["-subj", "/CN=proxy", "-addext", f"subjectAltName=IP:{PROXY}", "-addext", "basicConstraints=CA:FALSE"]
    files = ["-keyout", PLACE / "proxy.key", "-out", PLACE / "proxy.pem"]
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", *names, *files], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(PLACE / "proxy.pem", PLACE / "proxy.key")
    return context.wrap_socket(listener, server_side=True)


def story():
    hub, ann, ben = HubMachine().up(), Laptop("Ann"), Laptop("Ben")
    share(ann, ben, hubs=[hub])
    here(f"ip address add {PROXY}/24 dev switch")
    for listener in socket.create_server((PROXY, 1080)), secure(socket.create_server((PROXY, 443))):
        threading.Thread(target=proxy, args=(listener,), daemon=True).start()
    if not FAULT:
        wall = "table inet wall { chain leaving { type filter hook output priority 0; meta l4proto udp drop; }; }\n"
        subprocess.run([*ann.machine.enter, "nft", "-f", "-"], input=wall, text=True, check=True)
    direct, ends = [], socket.inet_aton(ann.machine.ip) + socket.inet_aton(hub.machine.ip)
    hub.machine.downward.loses = lambda frame: frame[12:14] == b"\x08\x00" and frame[26:34] == ends and frame[23] in (6, 17) and direct.append(frame)
    through = lambda setting: {**os.environ, "HTTPS_PROXY": setting, "SSL_CERT_FILE": str(PLACE / "proxy.pem")}

    for setting in PROXY, f"socks5://{PROXY}", f"https://{PROXY}":
        ann.type(f"By {setting}. ")
        if ann.show("sync", "d", env=through(setting)).returncode or (ben.ask("sync", "d") and setting not in ben.cat()):
            yield f"work does not pass through {setting}"
    ann.up(env=through(f"{PROXY}:1080"))
    time.sleep(4)
    ann.stop()
    if direct:
        yield f"{len(direct)} packets went round a proxy that works"
    done = ann.show("sync", "d", env=through(f"socks5h://{PROXY}:9"))
    if direct or "proxy" not in done.stderr:
        yield f"{len(direct)} packets went round a socks5h proxy that is down, and `sync` said {done.stderr!r}"
    done = ann.show("sync", "d", env=through(f"{PROXY}:9"))
    if direct and "without the proxy" not in done.stdout + done.stderr:
        yield f"{len(direct)} packets reached the hub from the laptop's own address, and `sync` said nothing of the proxy"


tell(story)
