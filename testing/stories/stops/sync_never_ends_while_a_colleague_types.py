"""`sync --with` a colleague who has just come back from a crash, and is catching up from somebody else, does not end for as long as anyone keeps typing.
The two are connected and healthy, and each has had the other's work since the first seconds.

Promises: 31 (no request hangs) and 21. The right result: `sync` says done once each side holds what the other had when it began.
Cause: sync exchange.rs:69-72 and sources.rs:58-61 have the returning side ask for offers only. It asks for everything later only if the other side
dialled (session/report.rs:200-203), and here it dialled itself. So session/report.rs:98 waits for equal digests, which are sent only after
a second of stillness (session/member/agreement.rs:66, :127). Each keystroke also puts off the timeout, in node network/request.rs:432-444.
Fails with: s, though he had long caught up
"""
import threading
from concurrent.futures import ThreadPoolExecutor
from office import *
from hubs import noise
from texts import api

PATIENCE_S, REPORT = 25, noise(4)


def keep_typing(peer, is_over):
    while not is_over.wait(0.2):
        api(peer, "d/edit", {"document": "story", "at": 0, "insert": "x"})


def sync_on_sight(peer, other):
    """How long `sync` takes, once `status` lists the other as a partner, or None if it does not end."""
    began = time.monotonic()
    while other.key not in str(api(peer, "d/status?digest=false")["peers"]) and time.monotonic() - began < 3:
        time.sleep(0.005)
    try:
        api(peer, "d/sync", {"with": other.address}, timeout=PATIENCE_S)
    except TimeoutError:
        return None
    return round(time.monotonic() - began, 1)


def story():
    ann = founder("Ann")
    ben, *others = Peer("Ben"), Peer("Cat"), Peer("Dee")
    for peer in ben, *others:
        peer.up()
        ann.invite(peer)
    others.append(ann)
    assert agree(ben, *others)
    time.sleep(3)  # Everyone learns the others' addresses.
    for absence in range(12):
        ben.kill()
        ann.put(f"report{absence}", REPORT)
        assert agree(*others, within_s=30)
        is_over = threading.Event()
        CLEANUP.append(is_over.set)
        if FAULT:
            threading.Thread(target=keep_typing, args=(ann, is_over), daemon=True).start()
        with ThreadPoolExecutor() as pool:
            syncs = {peer: pool.submit(sync_on_sight, peer, ben) for peer in others}
            ben.up()
        print("`sync --with Ben` took", {peer.name: sync.result() for peer, sync in syncs.items()})
        assert ben.cat(f"report{absence}") == REPORT, "Ben never caught up"
        is_over.set()
        if stuck := [peer.name for peer, sync in syncs.items() if sync.result() is None]:
            yield f"the `sync` of {' and '.join(stuck)} with Ben had not ended after {PATIENCE_S} s, though he had long caught up"
            return


tell(story)
