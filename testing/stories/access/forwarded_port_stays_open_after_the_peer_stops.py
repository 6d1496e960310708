"""A fixed bug. It was this: the port that `up --map-port` has had forwarded is never given back, so a later `up` without that flag can be dialled from the internet.

The router keeps the lease for the two hours that were asked for. With CONTROL=1 the flag is never given.

Promise: the manual: forwarding is off by default, because it lets anyone on the internet find and dial the laptop.
Right result: a peer that stops in good order asks the router to end the lease.
Needs: root, unshare, nsenter, ip
"""
from wires import *
from office import *
import socket

LEASES_S = {}


def router(port):
    """It speaks NAT-PMP, and no later version."""
    while True:
        request, laptop = port.recvfrom(2048)
        reply = struct.pack(">BBHI", 0, 128 + request[1], request[0] != 0, int(time.monotonic()))
        if request[:2] == b"\0\0":
            reply += bytes([198, 51, 100, 7])
        elif request[0] == 0:
            inner, _, seconds = struct.unpack(">HHI", request[4:12])
            LEASES_S[inner] = seconds
            reply += struct.pack(">HHI", inner, 40001, seconds)
        port.sendto(reply, laptop)


def story():
    here("ip address add 10.77.0.250/24 dev switch")
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.bind(("10.77.0.250", 5351))
    threading.Thread(target=router, args=(port,), daemon=True).start()
    ann = Laptop("Ann")
    ann.machine.do("ip route replace default via 10.77.0.250")
    ann.up(*["--map-port"] * FAULT)
    assert not FAULT or until(lambda: LEASES_S, 60), "no port was forwarded"
    time.sleep(2)
    ann.stop()
    ann.up()
    if not until(lambda: not LEASES_S.get(7433), 10):
        yield f"the peer runs without --map-port, and the router still forwards its port, on a lease of {LEASES_S[7433]} s"


tell(story)
