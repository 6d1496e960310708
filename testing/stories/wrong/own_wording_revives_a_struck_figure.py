"""A clause has a struck 300 before a live 400, which Ann and Ben change apart. Ann settles it with her own wording (Edit…, or `choose --text`), changing only the merged digits to 700. The struck figure comes alive, so the rent is a plain 300700, unmarked.

Promises: 60 (a choice changes nothing else), 47.
Right result: 300 stays struck, and 700 is live.
Cause: tideline content/collisions.rs `Choose::plan` compares by whole words (`diff::changed_words`), and core collision/choice.rs retypes those with no formatting. It is `import_revives_struck_words` by another route, which never passes carried_formats.
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben = team("Notes.", "Ben")
    apart(ann)
    old = "300" if FAULT else "300 "
    lease = make(ann, "lease", [f"The rent is {old}400 pounds."], [("strike", "300", "1")])
    hear(ben, ann)
    change(ann, "00", "50", after=old + "4", document="lease")
    change(ben, "00", "90", after=old + "4", document="lease")
    meet(ann, ben)
    print(reading(ann, lease))
    assert "<strike>300</>" in reading(ann, lease)[0][1]
    ann.ask("choose", "d", marks(ann, "lease")[0]["id"], "--text", f"The rent is {old}700 pounds.")
    [(_, now)] = reading(ann, lease)
    if "<strike>300</>" not in now:
        yield f"the clause reads {now!r}, with {len(marks(ann, 'lease'))} marks"


tell(story)
