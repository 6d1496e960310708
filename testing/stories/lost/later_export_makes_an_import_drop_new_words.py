"""Ann exports a folder. Ben adds a "not", Ann's backup export sees it, and Ben is then removed with --since, which excludes it.
Ann finds that it was right, writes it in her own file, and imports. The import exits 0 with "needed no change", and her word is
never saved, however often she imports. The same befalls a line that she typed, deleted, and then wrote in the file, which
journal/stale-files.md says must not be lost. Without the backup export, and on b38d5bc3 with it, both are saved.

Promises: 67, 26.
Cause: content/documents/provenance.rs `trace` takes the file to have begun as any later export whose words it has, even if
those have since been excluded or deleted. `Tracer::new` checks `counts` only for imports' stretches, not for exports.
Right result: her words are saved, or the import asks.
"""
from office import *
from texts import *

LINE = "The source is the clerk.\n"


def story():
    ann, ben = team("The pier was sold.\nWe file on Monday.\n", "Ben")
    ann.put("notes", "Call the bank.\nBook the train.\n")
    folder = PLACE / "folder"
    ann.ask("export", "d", folder)
    op = change(ben, "", "not ", after="was ")
    hear(ann, ben)
    change(ann, "", LINE, after="bank.\n", document="notes")
    if FAULT:
        ann.ask("export", "d", PLACE / "backup")
    ann.ask("revoke", "d", ben.key, "--since", op, "--yes")
    change(ann, LINE, "", document="notes")
    assert "not" not in ann.cat()

    (folder / "story.md").write_text("The pier was not sold.\nWe file on Monday.\n")
    (folder / "notes.md").write_text(f"Call the bank.\n{LINE}Book the train.\n")
    done = ann.show("import", "d", folder)
    print(repr(ann.cat()), repr(ann.cat("notes")))
    if done.returncode == 0 and "not" not in ann.cat():
        yield "the word that had been excluded was not saved"
    if done.returncode == 0 and LINE not in ann.cat("notes"):
        yield "the line that she had typed and deleted was not saved"


tell(story)
