"""Dee leaves a long transcript at the hub, and Ann removes her before collecting it. Ann then takes only as much of the excluded work as its allowance permits.
The rest is on Dee's laptop alone, and she is never told. With CONTROL=1 the two also meet directly, which tells her.

Promises: 1, 19.
Right result: Dee is told that her work was cut short.
Cause: only a session tells an author that a pack was declined (journal/bugs/removed_editors_work_cut_short_in_silence.md).
"""
from office import *
from hubs import *
from disks import meet


def is_told(peer):
    return any(alert["concern"] == "work_cut_short" for alert in peer.ask("status", "d")["alerts"])


def story():
    ann, dee = office([Hub()], "Dee")
    dee.put("transcript", prose(10))
    assert sync_says_left(dee)
    ann.ask("revoke", "d", dee.key)
    visit(ann, dee, ann, dee)
    if not FAULT:
        meet(dee, ann)
    assert is_told(ann) and dee.key in dee.ask("members", "d")["removed"]
    if not is_told(dee):
        yield "Ann kept only a part of Dee's work, and Dee is not told"


tell(story)
