"""Ann imports a folder, deletes a line that it added, and imports a copy of the folder from before. The line is back.

Cause: the copy's `.tideline-version` does not record the first import. A change that the document already has is adopted, but not
if the importer has deleted it, since she may have typed it, deleted it, and then written it in the file. Only the sentences
on either side are marked, and those marks offer no wording.
"""
from office import *
from texts import *

LINE = "The source is the clerk.\n"


def story():
    (ann,) = team("The pier was sold.\nWe file on Monday.\n")
    folder, copy = PLACE / "folder", PLACE / "copy"
    ann.ask("export", "d", folder)
    (folder / "story.md").write_text(f"The pier was sold.\n{LINE}We file on Monday.\n")
    shutil.copytree(folder, copy)
    ann.ask("import", "d", folder)
    change(ann, LINE, "")

    done = ann.show("import", "d", copy if FAULT else folder)
    assert FAULT or done.returncode == 0
    if LINE in ann.cat():
        yield "the line that Ann deleted is back"


tell(story)
