"""Ann exports, moves a clause up in the editor, and then makes its 14 days into 28 in her file. After the import the clause says 14, unmarked, and "28" trails another clause.

The one card is on that other clause, and its one wording, "as Ann had it", just deletes the 28. No choice gives her the figure that she saved.

Promises: 67 (an import brings what you changed), 61.
Right result: the clause says 28 days, or that is on offer.
Cause: tideline-core dossier/merge/collision/moved_lines/mod.rs `is_crossed_by` wants an edit that is concurrent with the cut. Hers follows it in her own log, although
it was planned on the folder's version. recorder.rs `is_overtaken` marks only the old place.
CONTROL=1: it is Ben who moves the clause.
"""
from office import *
from texts import *
from clients import *
from drafting import *

LEASE = "The tenant may sublet the flat.\nNotice of {} days must be given.\nThe deposit is held by Smith.\n"


def story():
    ann, ben = team(LEASE.format(14), "Ben")
    apart(ann, ben)
    ann.ask("export", "d", PLACE / "work")
    move_up(ann if FAULT else ben, "story", "Notice")
    meet(ann, ben)
    (PLACE / "work/story.md").write_text(LEASE.format(28))
    is_saved = ann.show("import", "d", PLACE / "work").returncode == 0
    offered = [it["text"] for card in cards(ann, "story") for it in card["wordings"]]
    if is_saved and not any("28 days" in it for it in (ann.cat(), *offered)):
        yield f"her 28 days is neither in the text nor on offer: {ann.cat()!r}"


tell(story)
