"""Replace a lost key offers only text as a moment, so whom a thief let in before he typed reads and writes on, and whom he removed stays out.

With admin Gus's laptop a thief invites Mal, removes admin Dee, and then types. Ann replaces the key, and picks the earliest moment after Gus's own
words. The dialog names neither Mal nor Dee, and says "Nobody else needs to do anything." If the thief types nothing, none of the moments is his.

Promises: 83 and 80 (the guide: "pick there the first words that you do not trust"), 38, 13.
Right result: every act is a moment. Mal has no seat and gets no new text, Dee is an admin, and Gus's own words stay.
Cause: tideline editor/stints.rs:73 reads only the log of edits, and web/src/screens/Moments.tsx:41 offers nothing else.
web/src/trustees/forecast.ts:36 and :76 say nothing of the old key's acts that will stand.
Fails with: Mal, whom the thief let in, is still an
"""
from office import *
from texts import *
from clients import *
from drafting import *
from acts import role
from clauses import reads_new_text


def story():
    ann, gus, dee = team("start", admins=("Gus", "Dee"))
    mal, new = Peer("Mal"), Peer("New")
    gus.type("Honest words. ")
    if not FAULT:
        gus.type("Forged at once. ")
    gus.grant(mal)
    gus.ask("revoke", "d", dee.key)
    gus.type("Forged words. ")
    hear(mal, gus)
    hear(ann, gus)
    apart(ann)
    page = Desk()
    moments = page.begin_replacing(ann, gus, new)
    honest = next(nth for nth, it in enumerate(moments) if "Honest" in it)
    print(moments, repr(page.pick_moment(honest - 1)))
    page.click("^Replace the key")
    page.wait(lambda: role(ann, new))
    ann.stop()
    assert "Forged" not in ann.cat() and "Honest" in ann.cat(), ann.cat()
    if role(ann, mal):
        yield f"Mal, whom the thief let in, is still an {role(ann, mal)}"
    if reads_new_text(ann, mal, "d"):
        yield "he reads what Ann writes afterwards"
    if role(ann, dee) != "admin":
        yield "Dee, whom the thief removed, stays out"


tell(story)
