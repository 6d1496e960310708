"""What `.ci/run` runs, and what may run beside what."""

import os
import subprocess
import sys
from pathlib import Path

from parts import Part, Run

LOGS = Path("target/ci")
TOGETHER = "-k -j3 --output-sync=target"
# The simulator's threads would otherwise spend a third of their time giving memory back to the kernel.
KEEP_MEMORY = "MALLOC_TRIM_THRESHOLD_=1073741824 MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TOP_PAD_=67108864"


def check(run: Run) -> None:
    run.stage([Part("editor", "make editor", 600)])

    # All that only computes, and so has the same result however busy the machine is. Each optimized
    # build ends in minutes of work on one core, so the rest gives way to them.
    run.stage(
        [Part("lint", "CARGO_TARGET_DIR=target/lint make -k lint test-ci", 1500)],
        [
            Part("release", "make build", 1800),
            Part("simulator", f"{KEEP_MEMORY} nice -n 10 make sim-fixed alone-programs {TOGETHER}", 1500),
        ],
        [Part("packages", "nice -n 3 make test-dist", 2100)],
        [
            Part("programs", "nice -n 6 make long-programs", 1800),
            Part("computed", "nice -n 6 make -k test-long-computed test-damage", 1500),
        ],
    )

    # Tests that wait for real peers share no processor with a build or a simulator.
    run.stage([Part("test", f"make test {TOGETHER}", 900)])
    run.stage(
        [Part("long", "make test-long-rust", 900)],
        [Part("browser", "make test-long-web", 900), Part("mailbox", "make test-long-mailbox", 600)],
    )

    # Those that measure time or memory have their processors to themselves.
    run.stage(
        [
            Part("protocol", "make alone-protocol", 600, (1, 1)),
            Part("timed", "make -k alone-timed alone-stories", 600, (1, 1)),
            Part("scripts", "make -k demo scripts-small", 600, (1, 1)),
        ],
        [Part("hub", "make alone-hub", 1000, (2, 2))],
        [
            Part("storms", "make alone-storms", 1000, (3, 3)),
            Part("access", "make stories STORY_OPTIONS='--only access'", 400, (3, 3)),
        ],
        [Part("stories", "make stories STORY_OPTIONS='--except access'", 1000, (4, 4))],
    )

    # The year of imports takes half an hour by itself, so only a plain `make test-attacks` plays it.
    run.stage([Part("attacks", "make test-attacks ATTACK_OPTIONS='--test-threads 5 --skip for_a_year'", 900)])


def clean_commit() -> str | None:
    """The commit that is checked out, unless the tree differs from it."""
    changes = subprocess.check_output(["git", "status", "--porcelain"])
    return None if changes else subprocess.check_output(["git", "rev-parse", "HEAD"], text=True)


def main() -> int:
    os.environ["CARGO_INCREMENTAL"] = "0"
    os.environ["CI"] = "true"
    LOGS.mkdir(parents=True, exist_ok=True)
    (LOGS / "passed").unlink(missing_ok=True)
    commit = clean_commit()
    run = Run(LOGS, slowness=max(1, 32 / len(os.sched_getaffinity(0))))
    check(run)
    print(*run.report(), sep="\n")
    if not run.failed and commit and commit == clean_commit():
        (LOGS / "passed").write_text(commit)
    return 1 if run.failed else 0


sys.exit(main())
