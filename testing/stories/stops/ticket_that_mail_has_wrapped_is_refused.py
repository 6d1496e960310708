"""A fixed bug. It was this: a ticket that a mail program has broken into lines is refused as missing a part, though all of it is there. A link is taken in that state.

With a hub it is one word of over 400 characters. Copying the whole of it again, as the hint says, gives the same error. So does
the whole line `tideline join TICKET`, which `grant` prints for sending. The editor's form uses the same call. With CONTROL=1 it is on one line.

Promise: README, "On two laptops".
Right result: Ben joins. The hub's address is taken in that state too.
"""
from office import *
from hubs import Hub
import textwrap


def story():
    hub, ann, ben = Hub(), Peer("Ann"), Peer("Ben")
    ann.ask("new", "d", "--hub", textwrap.fill(hub.address, 72, subsequent_indent="> ") if FAULT else hub.address)
    ann.type("start")
    ann.up()
    ticket = ann.grant(ben)
    done = ben.show("join", textwrap.fill(ticket, 72) if FAULT else ticket)
    if ben.cat() != "start":
        yield f"a whole ticket of {len(ticket)} characters, in lines of 72, is refused: {done.stderr.splitlines()[0]}"


tell(story)
