"""Runs commands side by side, each with its own processors, log and deadline, and reports on them."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from failures import Failure, failures, last_words, unfinished

# Whoever runs the checks may be shown only the last twenty lines.
REPORT_LINES = 19
# Each error is shown to at least the first length. A few share the second between them.
ERROR_CHARACTERS = 240
SHARED_CHARACTERS = 1800


@dataclass(frozen=True)
class Part:
    name: str
    command: str
    # On 32 processors. With fewer it is longer in proportion.
    deadline_s: float
    # The first and last of the quarters of the processors that it may use.
    quarters: tuple[int, int] = (1, 4)


# Steps that run in turn. Each is a part, or lanes of its own that run side by side.
Lane = list["Part | tuple[Lane, ...]"]


def processors(first: int, last: int) -> str:
    cores = sorted(os.sched_getaffinity(0))
    return ",".join(map(str, cores[len(cores) * (first - 1) // 4 : (len(cores) * last + 3) // 4]))


@dataclass
class Run:
    logs: Path
    slowness: float = 1
    times: list[str] = field(default_factory=list)
    failed: dict[str, list[Failure]] = field(default_factory=dict)
    began: float = field(default_factory=time.monotonic)

    def stage(self, *lanes: Lane) -> None:
        """Runs the lanes side by side, and the steps of each in turn, whichever fail."""
        print(self.side_by_side(lanes), flush=True)

    def side_by_side(self, lanes: tuple[Lane, ...]) -> str:
        with ThreadPoolExecutor(len(lanes)) as pool:
            return "\n".join(pool.map(self.in_turn, lanes))

    def in_turn(self, lane: Lane) -> str:
        return "\n".join(self.play(step) if isinstance(step, Part) else self.side_by_side(step) for step in lane)

    def play(self, part: Part) -> str:
        log, began = self.logs / f"{part.name}.log", time.monotonic()
        deadline_s = part.deadline_s * self.slowness
        limits = ["timeout", "--kill-after=10", str(deadline_s), "taskset", "-c", processors(*part.quarters)]
        with log.open("w") as file:
            status = subprocess.call([*limits, "bash", "-c", part.command], stdin=subprocess.DEVNULL, stdout=file, stderr=file)
        took_s, output = time.monotonic() - began, log.read_text(errors="replace")
        if status and took_s >= deadline_s:
            hung = Failure(f"{part.name} hung, and was stopped after {took_s:.0f} s", unfinished(output))
            self.failed[part.name] = [*failures(output), hung]
        elif status:
            self.failed[part.name] = failures(output) or [Failure(part.name, last_words(output))]
        self.times.append(f"{part.name} began at {began - self.began:.0f} s and took {took_s:.0f} s")
        return f"\n==== {part.name} ====\n{output}"

    def report(self) -> list[str]:
        """The times, and then every failure. Many failures share lines, so that none is left out."""
        lines = [f"\n==== {time.monotonic() - self.began:.0f} s in all ====", *self.times]
        if not self.failed:
            return [*lines, "Every part passed."]
        room = max(ERROR_CHARACTERS, SHARED_CHARACTERS // sum(map(len, self.failed.values())))
        named = [f"{name}: {error[:room]}" for found in self.failed.values() for name, error in found]
        to_a_line = -(-len(named) // REPORT_LINES)
        lines += ["  |  ".join(named[at : at + to_a_line]) for at in range(0, len(named), to_a_line)]
        return [*lines, f"Failures: {len(named)}. These parts failed: {' '.join(self.failed)}"]
