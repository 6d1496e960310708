"""`export` advises deleting a file that holds the only copy of some work, if a colleague has renamed its document.

Ann exports, and adds a paragraph to her file. Ben renames the document, and they sync. Ann exports again. It succeeds, and tells her to delete
the old file, with no word of her change. With CONTROL=1 Ben renames nothing.

Right result: as the manual says, the export names the changed file and writes nothing. An import then puts her paragraph in the document.
"""
from clients import ask, id_of
from office import *
from texts import hear, team

TEXT, WORK = "The source met us twice.\n", "She has the invoices, and will sign a statement.\n"


def story():
    (ann, ben), folder = team(TEXT, "Ben"), PLACE / "export"
    ann.ask("export", "d", folder)
    (folder / "story.md").write_text(TEXT + WORK)
    name = "final" if FAULT else "story"
    if FAULT:
        ben.up("--manual")
        ask(ben, "filing", {"rename": {"document": id_of(ben), "name": name}})
    hear(ann, ben)
    done = ann.show("export", "d", folder)
    if done.returncode == 0 and "delete it" in done.stderr:
        yield "the export succeeds, and tells her to delete the only copy of her paragraph"
    ann.show("import", "d", folder)
    if WORK not in ann.cat(name):
        yield "an import no longer puts her paragraph in the document"


tell(story)
