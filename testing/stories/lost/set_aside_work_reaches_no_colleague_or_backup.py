"""Excluded work that is set aside is never sent to a colleague, though `status` and that colleague's backup say that they hold everything.

Dee is removed while she writes 4 MB, and hands that to Ann, well within her allowance. Ann restarts. The archive, a member who makes the
backups, then syncs with her, even with `--force`. Ann is told that it "holds all that you have saved", and its bundle says "It holds the whole
history. Excluded text is included". Ann's laptop dies, and the bundle brings back none of Dee's report. The control's report is 2 MB, and comes back.

Promises: 19 and 1 (excluded work is kept, and can be restored), 20, 21, 27.
Right result: the report can be restored from the archive's bundle.
Cause: tideline-sync replica.rs:47-49 and set_aside/mod.rs:79-86. A session serves only the loaded graph, and loads what is set aside only for a member who says that
its disk has lost it. Nothing tells a colleague that there is more, so tideline history/bundle.rs:42-52 calls that colleague's copy whole.
Fails with: the backup of the whole history restores
"""
from office import *
from texts import *


def story():
    ann, dee, archive = team("start", "Dee", "Archive")
    report = prose(4 if FAULT else 2)
    dee.put("report", report)
    ann.ask("revoke", "d", dee.key)
    ann.up()
    dee.run("sync", "d", "--with", ann.address)
    time.sleep(5)
    ann.stop()
    ann.up()
    assert [it["text"] for it in ann.ask("excluded", "d")["passages"]] == [report]

    archive.up()
    archive.show("sync", "d", "--with", ann.address, "--force")
    until(lambda: archive.ask("excluded", "d")["operations"] == ann.ask("excluded", "d")["operations"])
    ann.show("status", "d")
    archive.show("bundle", "write", "d", PLACE / "backup")

    ann.kill()
    archive.kill()
    for folder in "dossiers", "records":
        shutil.rmtree(ann.home / folder)
    ann.ask("bundle", "read", PLACE / "backup")
    ann.show("restore", "d", "--all")
    if ann.cat("report") != report:
        yield f"the backup of the whole history restores {len(ann.cat('report'))} of the {len(report)} letters of Dee's report"


tell(story)
