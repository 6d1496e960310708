"""Ann keeps her peer stopped, writes a note that Mal must not see, and runs `revoke --everywhere Mal`. She also administers a dossier that he is not
in, so the command goes online to ask its hub. While it shows "Sign this?", it syncs with Mal, who is at work in theirs, and he gets the note.
With CONTROL=1 she has no other dossier.

Promises: 108 (commands go online only when they must), and the purpose of 13 and 80. The note was written before the removal was signed.
Right result: the command that removes Mal sends him nothing.
Cause: tideline permissions/dismissal.rs `catch_up` calls `reach_for_hubs`, after which the peer seeks and serves the members of every dossier.
"""
import pty, select
from office import *
from hubs import *


def story():
    hub = Hub()
    ann, mal = office([hub], "Mal")
    if FAULT:
        ann.ask("new", "other", "--hub", hub.address)
    mal.up()
    ann.up()
    time.sleep(1)
    ann.stop()
    ann.type("SECRET ")
    mal.type("his", "notes")
    screen, terminal = pty.openpty()
    command = subprocess.Popen(ann.command("revoke", "--everywhere", mal.key), stdin=terminal, stdout=terminal, stderr=terminal)
    CLEANUP.append(command.kill)
    shown = b""
    while b"Sign this?" not in shown:
        assert select.select([screen], [], [], 30)[0], shown
        shown += os.read(screen, 9999)
    print("seconds at the prompt until Mal has it:", until(lambda: "SECRET" in mal.cat(), 12))
    os.write(screen, b"y\n")
    assert command.wait(30) == 0 and mal.key in ann.ask("members", "d")["removed"]
    if "SECRET" in mal.cat():
        yield f"the command that removed Mal gave him {mal.cat()!r}"


tell(story)
