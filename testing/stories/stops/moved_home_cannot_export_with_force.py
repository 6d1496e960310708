"""Ann copies her home to a new laptop. Her dossier has no other member, and lacks nothing. `export --force` over the folder that she first
imported is refused from then on: it "may hold text that this copy lacks", and she is to "bring this copy up to date", from nobody.
Editing and running the peer do not end that. b38d5bc3 exports.

Promises: 69, 29.
Cause: content/documents/folder.rs calls a copy doubtful while it `must_listen`, which never ends without a colleague or hub; cli
folders/export.rs `holds_last_export` is false for any folder with no record of the dossier.
Right result: `--force` overwrites, as CLI.md refuses only an "export that has work which it lacks".
"""
from office import *


def story():
    ann, folder = Peer("Ann"), PLACE / "drafts"
    ann.ask("new", "d")
    folder.mkdir()
    (folder / "story.md").write_text("The pier was sold.\n")
    ann.ask("import", "d", folder)
    if FAULT:
        ann.home = shutil.copytree(ann.home, PLACE / "new-laptop")
    ann.up()
    ann.type("Monday. ")
    if not until(lambda: ann.run("export", "d", folder, "--force").returncode == 0, 12):
        ann.show("export", "d", folder, "--force")
        ann.show("status", "d")
        yield "export --force is refused on a whole copy that has nobody to hear from"


tell(story)
