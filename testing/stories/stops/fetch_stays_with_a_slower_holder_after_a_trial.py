"""Cat fetches 25 MB from Ann, who sends 2 Mbit/s. Ben comes online with 1.2 Mbit/s, is given a trial, and keeps the fetch, which takes over half as long again.
With CONTROL=1 his line has 0.5 Mbit/s, and the fetch goes back.

Promises: THREAT_MODEL.md (others are tried for ten seconds each, and the quickest keeps the fetch).
Right result: the fetch goes back to Ann after the trial.
Cause: node exhibits/paces.rs `quicker` gave the margin of two to whoever is on trial, and not to the holder before them.
"""
from wires import *
from office import *
from moves import attach, carry


def story():
    ann, ben, cat = map(Laptop, ["Ann", "Ben", "Cat"])
    share(ann, ben, cat)
    attach(ann, size=25_000_000)
    assert carry(ann, ben)
    for peer in ann, ben, cat:
        peer.up("--manual")
    ann.machine.shape(10, 2, 20)
    ben.machine.shape(10, 1.2 if FAULT else 0.5, 20)
    cat.ask("sync", "d", "--with", ann.address)
    CLEANUP.append(subprocess.Popen(cat.command("fetch", "d", "deed", PLACE / "copy"), stdout=subprocess.DEVNULL).kill)
    time.sleep(5)
    cat.ask("sync", "d", "--with", ben.address)

    def sent_by(peer):
        shown = subprocess.check_output(["ip", "-json", "-stats", "link", "show", f"port{peer.machine.number}"])
        return json.loads(shown)[0]["stats64"]["rx"]["bytes"]

    assert until(lambda: sent_by(ben) > 300_000, 30), "Ben had no trial"
    before = sent_by(ann)
    if not until(lambda: sent_by(ann) > before + 1_000_000, 40):
        yield "the fetch stays with the slower holder"


tell(story)
