"""A clause that an interrupted import once saved, and that was then withdrawn, cannot be imported again. The next export wipes it from the file.

Ann imports a change to her exported lease. She adds a clause and imports that, and the command is killed once the clause is saved. She runs
it again, as the guide says. She takes the clause out and imports. Later she puts it back and imports. That says that the lease needed no
change, and saves nothing. A plain `export` then overwrites her file. With CONTROL=1 no import is interrupted.

Right result: the lease and her file have the clause.
Needs: strace
"""
from disks import log_of
from office import *
from scripting import begin, with_faults

TEXT = "The rent is 400 pounds.\nNotice is one month.\nDeposit is held in trust.\n"
WITHOUT = TEXT.replace("400", "450")
CLAUSE = "No pets are allowed.\n"
WITH = WITHOUT.replace("Deposit", CLAUSE + "Deposit")


def story():
    ann, folder = Peer("Ann"), PLACE / "export"
    file = folder / "story.md"
    ann.ask("new", "d")
    ann.put("story", TEXT)
    ann.ask("export", "d", folder)
    file.write_text(WITHOUT)
    ann.ask("import", "d", folder)

    file.write_text(WITH)
    if FAULT:
        wal = Path(f"{log_of(ann)}-wal")
        # The first sync is of the log's header, and the second of the clause.
        killed = begin(with_faults(ann.command("import", "d", folder), "fsync,fdatasync:signal=KILL:when=2", files=[wal]))
        killed.communicate()
        assert killed.returncode != 0
        assert ann.cat() == WITH
    for text in (WITH, WITHOUT):
        file.write_text(text)
        assert ann.show("import", "d", folder).returncode == 0
        assert ann.cat() == text

    file.write_text(WITH)
    if ann.show("import", "d", folder).returncode == 0 and CLAUSE not in ann.cat():
        yield "the import succeeded, and the clause is not in the lease"
    ann.show("export", "d", folder)
    if CLAUSE not in file.read_text():
        yield "the export has wiped it from her file"


tell(story)
