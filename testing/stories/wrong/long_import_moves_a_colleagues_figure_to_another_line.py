"""In a ledger of over 256 kB, an import that changes a word in every line puts a colleague's figures on other invoices.

Ann exports 6,000 invoices, drops the first third, replaces "May" by "June" throughout, and imports the file. No line changes its order.
Meanwhile Ben raises ten invoices from 400 to 900. Some of his figures land hundreds of lines away, on invoices that he never touched, and
his own invoices read 400 again, unmarked. The same edits of a ledger of 2,400 invoices, which is the control, merge rightly.

Promises: 67 (an import brings only what you changed; colleagues' edits stay), 49.
Right result: exactly Ben's ten invoices read 900, and every line reads June.
Cause: tideline content/diff.rs:38 and :214-229. `divide` cuts a changed stretch of over COMPARED_BYTES into equal shares by length alone,
so a share of the old text is compared with another part of the new, and its words are kept for whichever lines lie there.
Fails with: others have been changed in their place
"""
from office import *
from texts import *

INVOICES = 6000 if FAULT else 2400


def story():
    words = prose(0.2).replace(".", "").split()
    line = lambda nth, sum, month: f"Invoice {nth} from {' '.join(words[3 * nth : 3 * nth + 3])} is for {sum} pounds and shall be paid in {month}.\n"
    ann, ben = team("".join(line(nth, 400, "May") for nth in range(INVOICES)), "Ben")
    kept = range(INVOICES // 3, INVOICES)
    raised = kept[len(kept) // 20 :: len(kept) // 10]
    ann.ask("export", "d", PLACE / "folder")
    (PLACE / "folder" / "story.md").write_text("".join(line(nth, 400, "June") for nth in kept))
    ann.ask("import", "d", PLACE / "folder")
    for nth in raised:
        change(ben, "400", "900", after=line(nth, 400, "May").split("400 pounds")[0])
    meet(ann, ben)

    right = [line(nth, 900 if nth in raised else 400, "June") for nth in kept]
    shown, marked = ann.cat().splitlines(True), "".join(it["text"] for it in marks(ann))
    wrong = sorted(set(shown) - set(right))
    for it in wrong:
        print("marked  " if it.strip() in marked else "unmarked", it.strip())
    if shown != right:
        undone = [nth for nth in raised if line(nth, 400, "June") in wrong]
        yield f"Ben's invoices {undone} read 400 again, and {len(wrong) - len(undone)} others have been changed in their place"


tell(story)
