"""A fixed bug. It was this: a proxy that turns down a password is sent it again more than once a second, for ever, and its user is told to ask the hub's operator.

Ben's office password has changed, and HTTPS_PROXY still has the old one. A directory that locks an account after ten wrong tries
does so within the one `sync`. With CONTROL=1 the variable has the new password.

Promise: the manual on proxies, and CLI.md, where an error has a cause and a hint.
Right result: a 407 is tried a few times at most, and `sync` says that the proxy did not take the password.
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *
import base64, socket

REFUSED = []


def serve(client):
    with client, contextlib.suppress(OSError):
        request = b""
        while not request.endswith(b"\r\n\r\n") and (byte := client.recv(1)):
            request += byte
        if base64.b64encode(b"ben:new") not in request:
            REFUSED.append(request)
            return client.sendall(b'HTTP/1.1 407 Proxy Authentication Required\r\nProxy-Authenticate: Basic realm="office"\r\n\r\n')
        with socket.create_connection(tuple(request.split()[1].decode().split(":"))) as hub:
            client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            while data := (ready := select.select([client, hub], [], [])[0][0]).recv(1 << 16):
                (hub if ready is client else client).sendall(data)


def proxy(listener):
    while True:
        threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()


def story():
    hub, ann, ben = HubMachine().up(), Laptop("Ann"), Laptop("Ben")
    share(ann, ben, hubs=[hub])
    here("ip address add 10.77.0.250/24 dev switch")
    threading.Thread(target=proxy, args=(socket.create_server(("10.77.0.250", 3128)),), daemon=True).start()
    hub.machine.drop(f"ip saddr {ben.machine.ip}")
    office = {**os.environ, "HTTPS_PROXY": f"http://ben:{'old' if FAULT else 'new'}@10.77.0.250:3128"}

    done = ben.show("sync", "d", env=office)
    assert FAULT or done.returncode == 0
    if done.returncode and "proxy" not in done.stderr:
        yield "sync blames the hub and does not mention the proxy"
    ben.up(env=office)
    time.sleep(15)
    if len(REFUSED) >= 10:
        yield f"one sync and 15 s of running sent the proxy a refused password {len(REFUSED)} times"


tell(story)
