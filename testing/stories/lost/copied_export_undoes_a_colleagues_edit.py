"""Ann copies an export's files with `cp *.md`, changes one line, and imports them. That undoes Ben's edits since the export, even in a file that
she never opened. The command exits 0 and warns of nothing, nothing is marked, and only the history has his words.

Promises: 67 (importing brings only what you changed; colleagues' edits stay), 26.
Right result: Ben's edits stay. Her change is merged, or the command fails and saves nothing until she says that texts are to be replaced.
Cause: cli commands/folders/import.rs:43-52 replaces the present texts whenever the hidden `.tideline-version` is absent, whoever wrote them.
Fails with: his sentence is gone from a document whose file she never opened
"""
from office import *
from texts import *


def story():
    ann, ben = team("The claim is denied.\nThe fee is 400 pounds.\n", "Ben")
    ann.put("witnesses", "Smith saw nothing.\n")
    hear(ben, ann)
    export, stick = PLACE / "export", PLACE / "stick"
    ann.ask("export", "d", export)
    shutil.copytree(export, stick, ignore=shutil.ignore_patterns(".*") if FAULT else None)
    change(ben, "400", "900")
    ben.type("Jones saw it all.\n", "witnesses")
    hear(ann, ben)
    (stick / "story.md").write_text("The claim is admitted.\nThe fee is 400 pounds.\n")
    ann.show("import", "d", stick)
    hear(ben, ann)
    if "900" not in ben.cat():
        yield f"Ben's 900 is undone, and the story reads {ben.cat()!r}"
    if "Jones" not in ben.cat("witnesses"):
        yield "his sentence is gone from a document whose file she never opened"


tell(story)
