"""A short document with a NUL in it is exported as UTF-8 and imported as UTF-16, so changing one figure turns all of it into Chinese characters.

The import exits 0 with no warning. In a longer text it takes one NUL in forty bytes, mostly at odd or at even places, as a paste from a Windows log has.

Promises: 67 (an import brings only what you changed), 58 (character for character), 51 (invisible characters are kept).
Right result: only the figure changes.
Cause: tideline content/decoding.rs:68-74 guesses UTF-16 from zeros before it tries UTF-8, and cli commands/folders/import.rs:164 guesses even
for a file that `export` wrote.
Fails with: she changed 400 to 900, import exits
"""
from office import *
from texts import *
from clients import *


def story():
    (ann,) = team("Notes.")
    apart(ann)
    text = "Account" + ("\0" if FAULT else ":") + " 12 was paid 400 pounds."
    make(ann, "ledger", [text])
    ann.ask("export", "d", PLACE / "folder")
    file = PLACE / "folder" / "ledger.md"
    file.write_bytes(file.read_bytes().replace(b"400", b"900"))
    done = ann.show("import", "d", PLACE / "folder")
    if ann.cat("ledger") != text.replace("400", "900"):
        yield f"she changed 400 to 900, import exits {done.returncode}, and the document reads {ann.cat('ledger')!r}"


tell(story)
