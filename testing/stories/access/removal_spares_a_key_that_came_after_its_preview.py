"""A removal is waived, without a word, for a new key that arrives while its preview is on the screen.

Ben has moved the dossier, and replaces Mal's key in the new one. Ann removes Mal from the old one. The replacement reaches her laptop between
the preview and her yes. She is told that the removal is final, and her laptop signs a waiver for a key of which she is never told.
With CONTROL=1 the replacement arrives just after her yes, and the new key is barred.

Promises: 38 (nothing is signed on a stale preview), 87, 13.
Right result: the new key is barred, or she is told that it stays.
Cause: tideline permissions/acts.rs calls `spare_new_keys` for the successors that there are after signing, not those that the preview named.

"""
import pty
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def read_until(terminal, words):
    said = b""
    try:
        while words not in said and (more := os.read(terminal, 4096)):
            said += more
    except OSError:
        pass  # The command has ended.
    return said.decode()


def story():
    old, ann, ben, mal = offline_office(Ben="admin", Mal="editor")
    laptop = Peer("MalsNewLaptop")
    new = ben.ask("move", "d")["dossier"]
    assert carry(ben, ann, old) and carry(ben, ann, new)
    ben.ask("replace-key", new, mal.key, laptop.key)

    terminal, far = pty.openpty()
    command = subprocess.Popen(ann.command("revoke", old, mal.key), stdin=far, stdout=far, stderr=far)
    CLEANUP.append(command.kill)
    os.close(far)
    said = read_until(terminal, b"[y/N]")
    assert not FAULT or carry(ben, ann, new)
    os.write(terminal, b"y\n")
    said += read_until(terminal, b"[y/N]")
    print(said)
    if laptop.key[:8] in said or command.wait(60):
        return
    assert carry(ben, ann, new) and carry(ben, laptop, new)
    ann.show("status", new)
    if reads_new_text(ann, laptop, new):
        yield "Mal, whose removal was final, reads Ann's new text by a key that she was never told of"


tell(story)
