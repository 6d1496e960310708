"""A clause reads "[struck: 300 ]400 pounds". `tideline edit` (so also the API and the library) replaces the live 400 with 500. The 500 is struck out too, so the clause has no live rent, with no warning. `choose --text` does the same. The editor's typing keeps it live.

Promises: 47 (typed characters never become formatting), 109, 110.
Right result: 500 is live, as what it replaced was.
Cause: tideline content/documents/mod.rs `Edit::plan` gives `plan_rewrite` no spans, so new text takes the striking of the character before it, and not that of the text which it replaces.
"""
from office import *
from texts import *
from clients import *


def story():
    (ann,) = team("Notes.")
    apart(ann)
    lease = make(ann, "lease", ["The rent is 300 400 pounds."])
    emphasize(ann, lease, "300 " if FAULT else "300", "strike")
    done = ann.show("edit", "d", "lease", "--at", 16, "--delete", 3, "--insert", "500")
    assert done.returncode == 0
    [(_, now)] = reading(ann, lease)
    if "500" not in now.split("</>")[-1]:
        yield f"she changed the live 400 to 500, and the clause reads {now!r}"


tell(story)
