"""A backup is killed just as it finishes a file. That spare file is never checked or deleted. It rots, and a restoring reports it as lost.

With CONTROL=1 the backup is not killed.

Right result: once a later backup has passed, a restoring brings everything back, and reports no loss.
Needs: strace
"""
from office import *
from agreeing import flip_a_bit
from disks import offline_founder, traced
from upkeep import begin_backups, restored_laptop


def story():
    ann = offline_founder("Ann")
    begin_backups(ann)
    [folder] = PLACE.glob("*/Tideline backup *")
    earlier = set(folder.iterdir())
    ann.type("Monday. ")
    subprocess.run(traced(ann, folder, "fsync:signal=KILL", "backup", "now") if FAULT else ann.command("backup", "now"))
    finished = set(folder.iterdir()) - earlier
    assert finished and (earlier < set(folder.iterdir())) == FAULT, "it was not killed as it finished a file"
    ann.type("Tuesday. ")
    ann.ask("backup", "now")
    for file in finished & set(folder.iterdir()):
        flip_a_bit(file)

    laptop = restored_laptop()
    assert laptop.cat() == ann.cat()
    if laptop.ask("backup")["files_unrestored"]:
        yield "everything has come back, and the restoring reports a lost file"


tell(story)
