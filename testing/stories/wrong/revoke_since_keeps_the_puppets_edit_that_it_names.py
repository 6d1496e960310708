"""A thief with Gus's laptop lets in a puppet, who adds a "NOT". Ann runs `revoke Gus --since` that change. It exits 0 and says "final", but signs
a plain removal, and the very edit that she named still counts.

Promise: 80 (`--since` also excludes that operation).
Right result: the edit is excluded, or the command fails and says which operation to name.
Cause: tideline permissions/plan.rs:72 takes anybody's operation, and the check at :363-367 passes though that operation still counts.
Fails with: `--since` that edit succeeded, and the story still reads
"""
from office import *
from texts import *


def story():
    ann, gus = team("The fee is 400 pounds.", admins=["Gus"])
    puppet = Peer("Pip")
    gus.grant(puppet)
    hear(puppet, gus)
    forgery = change(puppet if FAULT else gus, "", "NOT ", after="is ")
    hear(ann, gus, puppet)
    done = ann.show("revoke", "d", gus.key, "--since", forgery, "--yes")
    assert FAULT or done.returncode == 0
    if done.returncode == 0 and "NOT" in ann.cat():
        yield f"`--since` that edit succeeded, and the story still reads {ann.cat()!r}"


tell(story)
