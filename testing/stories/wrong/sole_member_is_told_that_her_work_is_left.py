"""While a dossier has one member, `sync` says "and left your work there", and has left none of it.

Ann's disk then dies. With her key and a ticket she gets nothing from the hub. With CONTROL=1 she has first granted a colleague, who never joins:
`sync` says the same words, and her text comes back, as a copy that a colleague has yet to confirm.

Promise: 22, 21, 29. Right result: her work is at the hub, or `sync` does not say so (`status` does not).
Cause: mailbox posting.rs `add_work` posts only beyond colleagues' coverage. tideline deposits.rs `shortfall_at_hubs` takes an empty `unreached`
for success, though `left` is None.
"""
from office import *
from hubs import *


def story():
    hub, ann = Hub(), Peer("Ann")
    bare = shutil.copytree(ann.home, PLACE / "key alone")
    ann.ask("new", "d", "--hub", hub.address)
    if not FAULT:
        ann.grant(Peer("Ben"))
    ann.type("A week's work.")
    ticket = ann.ask("ticket", "d")["ticket"]
    says_left = sync_says_left(ann)
    shutil.rmtree(ann.home)
    shutil.copytree(bare, ann.home)
    ann.show("join", ticket)
    if says_left and ann.cat() != "A week's work.":
        yield "`sync` said that her work was left at the hub, which has none of it"


tell(story)
