"""A report has a label above each of three photographs. In the exported file Ann deletes the second label and its photograph's (blank) line. The import deletes the first photograph instead, and shows the second under the first's label, in silence.

Promises: 67, 68 (import keeps styles).
Right result: the door's photograph stays under its label, and the window's goes; or the import says that it could not tell.
Cause: tideline content/diff.rs compares characters alone, where a picture is a bare line feed like any other, and content/carried_formats.rs gives a line with no words no way to find its style again.
"""
from office import *
from texts import *
from clients import *


def story():
    (ann,) = team("Notes.")
    apart(ann)
    lines, names = [], {}
    for thing in "door", "window", "roof":
        (PLACE / thing).write_text(thing)
        style = "picture " + ann.ask("attach", "d", PLACE / thing)["exhibit"]
        names[style] = f"[{thing}]"
        lines += [f"Photo of {thing}.", (style, "" if FAULT else f"Seen at the {thing}.")]
    report = make(ann, "report", [*lines, "Last."])
    ann.ask("export", "d", PLACE / "folder")
    file = PLACE / "folder" / "report.md"
    kept = file.read_text().split("\n")
    del kept[2:4]
    file.write_text("\n".join(kept))
    done = ann.show("import", "d", PLACE / "folder")
    shown = [names.get(style, text) for style, text in reading(ann, report)]
    if shown != ["Photo of door.", "[door]", "Photo of roof.", "[roof]", "Last."] and not done.stderr:
        yield f"she deleted the window and its photograph, and the report reads {shown}"


tell(story)
