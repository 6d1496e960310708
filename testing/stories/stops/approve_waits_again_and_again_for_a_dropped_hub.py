"""Ann has changed hubs while Ben is away, and the dropped hub freezes. With no peer running, her `approve` takes about half a minute, though the listed hub is well.
With CONTROL=1 the dropped hub does not freeze.

Promises: 31, 115.
Right result: `approve` waits once for the dropped hub, and ends within ten seconds.
Cause: it makes four rounds of visits, and gives the dropped hub its 5 s in each (journal/bugs/dropped_hub_goes_on_stalling.md).
"""
import signal
from office import *
from hubs import *


def story():
    dropped, listed, cat = Hub("dropped"), Hub("listed"), Peer("Cat")
    ann, _ = office([dropped], "Ben")
    ann.ask("hubs", "d", "--add", listed.address, "--remove", dropped.address)
    ann.ask("sync", "d")
    link = ann.ask("invite", "d", "--role", "editor", "--name", "Cat")["link"]
    joining = subprocess.Popen(cat.command("join", link), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    CLEANUP.append(joining.kill)
    assert until(lambda: cat.key in json.dumps(ann.ask("requests", "d")), 120), "Cat's request did not come"
    if FAULT:
        dropped.process.send_signal(signal.SIGSTOP)
    try:
        assert ann.show("approve", "d", cat.key, "--yes", timeout=10).returncode == 0
    except subprocess.TimeoutExpired:
        yield "`approve` had not ended after ten seconds"


tell(story)
