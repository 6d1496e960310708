"""`import` refuses a whole exported folder for a file that `export` wrote and nobody touched, so no change to any document comes in.

It is enough that some document begins with "%PDF-" or "{\\rtf", or has a NUL in it, as a colleague's paste can bring.

Promises: 26 and 67 (importing an exported folder brings what you changed), 51 (invisible characters are kept).
Right result: Ann's change to another file is saved.
Cause: cli commands/folders/import.rs:164 decodes every file before :122 drops the unchanged ones, and tideline content/decoding.rs:43-55
refuses texts that a document can hold.
Fails with: in another document, her change is refused
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben = team("The fee is 400 pounds.", "Ben")
    apart(ann, ben)
    for number, text in enumerate(["%PDF-1.4 begins the leaked file, so it is older than they say.", "Account\x00 12, as it was pasted from the log that the bank sent us in March."]):
        notes = make(ben, f"notes {number}", [text if FAULT else "Nothing odd."])
        hear(ann, ben)
        folder = PLACE / f"folder {number}"
        ann.ask("export", "d", folder)
        (folder / "story.md").write_text(f"The fee is 90{number} pounds.")
        done = ann.show("import", "d", folder)
        if f"90{number}" not in ann.cat():
            yield f"with {text[:11]!r} in another document, her change is refused: {done.stderr.splitlines()[0].split('/')[-1]!r}"
        ask(ben, "filing", {"delete": {"document": notes}})


tell(story)
