"""A removed editor's last sentence is refused by every colleague for good, though her excluded work is under half of her allowance.

Dee gives Ben a report of 3 MB before either has heard of her removal, and types a sentence. Ben then hears. Neither he nor Ann takes that sentence,
even under `sync --force`: it is "more than colleagues keep". It is lost with her laptop, unless she carries a bundle.
With CONTROL=1 she hands over the very same work after Ben has heard, and all of it is kept.

Promise: 19, 1.
Right result: Ben holds the sentence.
"""
from office import *


def story():
    ann, ben, dee = founder("Ann"), Peer("Ben"), Peer("Dee")
    ann.invite(ben)
    ann.invite(dee)
    ben.ask("sync", "d", "--with", ann.address)
    ann.stop()
    ann.ask("revoke", "d", "Dee")
    ben.up("--manual")
    dee.put("report", prose(3))
    if FAULT:
        dee.ask("sync", "d", "--with", ben.address)
    sentence = dee.type("My last sentence. ")
    ann.ask("sync", "d", "--with", ben.address)
    ben.stop()
    ben.up("--manual")
    dee.show("sync", "d", "--with", ben.address)
    assert ben.ask("status", "d")["excluded"], "the report did not come"
    if sentence not in ben.run("--json", "log", "d").stdout:
        yield "Ben refuses Dee's last sentence, though her excluded work is far below 16 MiB"


tell(story)
