"""Under --json, `export` writes "500900 pounds" with no word of the collision, and `import` leaves out a Markdown file with no word of that.

Both exit 0, and both warn without --json. So does `cat` of struck words. `--json cat` also prints no JSON.

Promises: 59 (exports warn of collisions), 26 (import brings in all .md files), 70, 107 (--json prints JSON).
Right result: a program is told as a person is, in the answer or on standard error.
Cause: cli console.rs:90-94 drops every `warn` under --json, and commands/collisions.rs:45-50, commands/folders/import.rs:167-193 and
commands/text.rs:50-58 have no other way to say it.
Fails with: import left out .drafts/appeal.md and said only {
Known issue: Programs and commands
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben = team("The fee is 400 pounds.", "Ben")
    change(ann, "400", "500")
    change(ben, "400", "900")
    meet(ann, ben)
    assert marks(ann)
    flags = ["--json"] * FAULT
    done = ann.show(*flags, "export", "d", PLACE / "out")
    if "collision" not in done.stdout + done.stderr:
        yield f"export wrote {(PLACE / 'out' / 'story.md').read_text()!r} and said only {done.stdout.strip()}"
    (PLACE / "in" / ".drafts").mkdir(parents=True)
    for name in "reply.md", ".drafts/appeal.md":
        (PLACE / "in" / name).write_text("A week's work.")
    done = ann.show(*flags, "import", "d", PLACE / "in")
    if ".drafts" not in done.stdout + done.stderr:
        yield f"import left out .drafts/appeal.md and said only {done.stdout.strip()}"


tell(story)
