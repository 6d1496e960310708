"""Ben attaches a deed as he is removed, so it is excluded, and waits to be restored. One bit of it rots. `verify DOSSIER` passes,
the nightly `bundle write && verify` exits 0 and names nothing, and the bundle cannot bring the deed back. Without the rot it does.

Promise: 75, 72 and 33. `bundle write` fails and names any exhibit that it lacks; an excluded exhibit can be restored; damage is reported.
Right: `verify DOSSIER` fails, and the backup either brings the deed back, or fails and names it, while an older backup can still mend it.
Cause: cli commands/bundles.rs:37, :53 and :74 check only the exhibits that count, though tideline exhibits/backup.rs:41 packs all that any edit
names, and skips bad segments at :52. tideline exhibits/damage.rs:21 and :56 also look only at `exhibits()`.
Fails with: the nightly backup lacks the excluded deed, and does not fail and
"""
from office import *
from moves import *
from upkeep import *


def story():
    _, ann, ben = offline_office(Ben="editor")
    deed = attach(ben)
    ann.ask("revoke", "d", ben.key)
    ann.ask("grant", "d", ben.key, "--role", "editor", "--yes")
    assert carry(ann, ben)
    listed = ben.show("excluded", "d").stdout
    assert "deed" in listed
    if FAULT:
        flip(ben, 600_000)

    verified = ben.show("verify", "d")
    file, has_succeeded, printed = nightly(ben)
    ann.run("bundle", "read", file)
    ann.show("restore", "d", "--all")
    if fetch(ann) != deed:
        if has_succeeded or "deed" not in printed:
            yield "the nightly backup lacks the excluded deed, and does not fail and name it"
        if verified.returncode == 0:
            yield "`verify` passes the copy in which it is rotten"


tell(story)
