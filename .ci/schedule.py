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

    # All that only computes, and so has the same result however busy the machine is. The simulator is
    # the longest part and waits for the optimized build, so the rest gives way to that.
    run.stage(
        [
            Part("release", "make alone-programs build", 1500),
            (
                [Part("simulator", f"{KEEP_MEMORY} nice -n 15 make sim-fixed", 1500)],
                [Part("packages", "make test-dist", 600)],
            ),
        ],
        [
            Part("programs", "nice -n 4 make long-programs", 1500),
            (
                [Part("computed", "nice -n 4 make test-long-computed", 1500)],
                [Part("damage", "make test-damage", 1500)],
                [Part("examples", "nice -n 4 make test-examples", 900)],
            ),
        ],
        [Part("lint", "CARGO_TARGET_DIR=target/lint nice -n 8 make -k lint test-ci", 1500)],
        # This takes what the others leave idle while each waits for one large crate.
        [Part("for-windows", "nice -n 12 make windows-programs", 1500)],
    )

    # Real peers, with no compiler or simulator running. No two parts share a processor, and each test has two or more.
    run.stage([Part("test", "NEXTEST_TEST_THREADS=$(($(nproc) / 2)) make test " + TOGETHER, 900)])
    run.stage(
        [Part("stories", "make stories", 1500, (1, 2))],
        [Part("browser", "make test-long-web", 1200, (3, 4)), Part("long", "make test-long-rust", 1500, (3, 4))],
    )

    # Those that measure time or memory run one at a time, on a quarter each.
    run.stage(
        [Part("storms", "make alone-storms", 1500, (1, 1))],
        [Part("hub", "make alone-hub", 1000, (2, 2)), Part("lone-browser", "make alone-web", 600, (2, 2))],
        [
            Part("lone-stories", "make alone-stories", 900, (3, 3)),
            Part("scripts", "make -k demo scripts-small", 600, (3, 3)),
        ],
        [
            Part("protocol", "make alone-protocol", 600, (4, 4)),
            Part("timed", "make alone-timed", 600, (4, 4)),
            Part("wine", "make under-wine", 1200, (4, 4)),
        ],
    )

    # The year of imports takes half an hour by itself, so only a plain `make test-attacks` plays it.
    run.stage([Part("attacks", "make test-attacks ATTACK_OPTIONS='-- --skip for_a_year'", 900)])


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
