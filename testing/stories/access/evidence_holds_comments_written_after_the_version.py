"""The evidence of a named version holds privileged comments and an exhibit's name from after that version, and `verify` calls it exact.

Ann opens History when she files the defence, and leaves that window open. Ben then comments "We would settle for 5,000". In another
window she replies, and attaches counsel's advice. Back in History she names the version on screen "As filed", and saves its evidence.

Promises: 65 (no later edits unless that is ticked), 64 (exactly that version).
Right result: the evidence has none of the later comments or exhibits, or the naming is refused as it is after a later change of text.
Cause: tideline editor/versions.rs:142-160 refuses a version that has run on past the screen only if text, formatting or a document's name
differ. Comments, replies and exhibits are not `is_visible`. The version runs on at tideline-core dossier/naming.rs:27-29.
Fails with: the evidence of 'As filed' gives a stranger
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben = team("The defendant denies owing 14,500 pounds.", "Ben")
    apart(ann, ben)
    on_screen = operations(ann)
    if not FAULT:
        version = name_version(ann, "As filed", on_screen)
    thread = comment(ben, "denies", "PRIVILEGED: we would settle for 5,000.")
    hear(ann, ben)
    ask(ann, "comments", {"reply": {"thread": thread, "text": "PRIVILEGED: the client admits it."}})
    (PLACE / "Advice to settle.txt").write_text("Settle.")
    ann.ask("attach", "d", PLACE / "Advice to settle.txt")
    try:
        if FAULT:
            version = name_version(ann, "As filed", on_screen)
        evidence = ask(ann, f"evidence/{version}", raw=True)
    except Refused as refusal:
        assert FAULT and str(refusal).startswith("409"), refusal
        return
    court = stranger_with(evidence)
    later = remarks(court) + [it["name"] for it in ask(court, "exhibits")["exhibits"]]
    if later:
        yield f"the evidence of 'As filed' gives a stranger {later}"


tell(story)
