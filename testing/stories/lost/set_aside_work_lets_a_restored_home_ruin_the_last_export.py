"""Dee was once removed while she wrote 4 MB, which Ann's laptop has set aside. She is let back in and writes a paragraph, which Ann exports.
Ann's home is restored from the day before. Her `export --force` exits 0 and overwrites Dee's paragraph. The control's excluded report is short.

Promise: 69, and CLI.md: "Even with --force, export overwrites no export that has work which this copy lacks".
Right: the export is refused.
Cause: sync set_aside/manifest.rs, `may_hold`, is true of any missing operation in a log that has a part set aside, even one beyond that part's end.
cli commands/folders/export.rs, `lacks_last_export`, takes that for held.
"""
from office import *
from disks import *


def story():
    ann, dee, folder = offline_founder("Ann"), Peer("Dee"), PLACE / "nightly"
    admit(ann, dee)
    dee.put("report", prose(4 if FAULT else 0.01))
    ann.ask("revoke", "d", dee.key)
    carry(dee, ann)
    ann.up()
    assert not FAULT or until(lambda: ann.ask("status", "d")["set_aside"], 60)
    ann.stop()
    admit(ann, dee)
    backup = back_up(ann)

    dee.type("A new paragraph. ")
    carry(dee, ann)
    ann.ask("export", "d", folder)
    assert "A new paragraph" in (folder / "story.md").read_text()

    restore(ann, backup)
    ann.show("export", "d", folder, "--force")
    if "A new paragraph" not in (folder / "story.md").read_text():
        yield "the export overwrote work that this copy lacks"


tell(story)
