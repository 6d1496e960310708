"""Finds in a part's output which tests failed, and the first error of each."""

import re
from typing import NamedTuple

# Each pattern gives a name, and what was said of it.
PATTERNS = [
    r"^---- (?P<name>.+) stdout ----\n(?P<said>(?:(?!---- |failures:).*\n)*)",  # Cargo's tests
    r"^ +[A-Z+ -]+\[ *[\d.]+s\] \([ \d/]+\) \S+ (?P<name>\S+)\n(?P<said>  std... ─+\n(?:(?! +[A-Z+ -]+\[ *[\d.]+s\]|error: ).*\n)*)",  # nextest's
    r"^ +\d+\) (?:\[.+?\] › )?(?P<name>\S+ › .+?)[ ─]*\n(?P<said>(?:(?! +\d+\) ).*\n){0,10})",  # Playwright's
    r"^(?:FAIL|ERROR): (?P<name>test_\w+).*\n-+\n(?:(?:Traceback| ).*\n)*(?P<said>.*)",  # Python's
    r"^FAILED +(?P<name>[\w/]+): (?P<said>.*)",  # the stories
    r"^ +process didn't exit successfully: `\S*/(?P<name>[^\s`]+).*` (?P<said>\(signal.*)",  # a suite that died
    r"^error\S*: (?P<said>.*)\n +--> (?P<name>.*)",  # the compiler
]
FAILED_TARGET = r"^make(?:\[\d+\])?: \*\*\* \[.*: (.+)\].*\n"
PANIC = r"thread '.*?' (?:\(\d+\) )?panicked at |^ *(?=Error: |note: test did not panic|\(test aborted)"


class Failure(NamedTuple):
    name: str
    error: str


def first_error(said: str) -> str:
    """Leaves out what a test printed before it failed, and makes one line of the rest."""
    error = re.split(PANIC, said, maxsplit=1, flags=re.MULTILINE)[-1]
    return " ".join(re.split("note: run with `RUST_BACKTRACE|[Ss]tack backtrace:", error)[0].split())


def last_words(output: str) -> str:
    return " ".join(output.split())[-200:]


def failed_tests(output: str) -> list[Failure]:
    matches = [match for pattern in PATTERNS for match in re.finditer(pattern, output, re.MULTILINE)]
    return [Failure(match["name"], first_error(match["said"])) for match in matches]


def failures(output: str) -> list[Failure]:
    """The failed tests, and each target of make's that failed with no test to blame."""
    *pieces, rest = re.split(FAILED_TARGET, re.sub(r"\x1b\[[\d;]*m", "", output), flags=re.MULTILINE)
    found: list[Failure] = []
    for said, target in zip(pieces[::2], pieces[1::2]):
        found += failed_tests(said) or [Failure(f"make {target}", last_words(said))]
    return list(dict.fromkeys(found + failed_tests(rest)))


def unfinished(output: str) -> str:
    """Where a part had got to when it was stopped."""
    slow = re.findall(r"^test (\S+) has been running for over", output, re.MULTILINE)
    stuck = [name for name in slow if not re.search(rf"^test {name} .*\.\.\. ", output, re.MULTILINE)]
    slow = re.findall(r"^ +SLOW \[>.*\] \(─+\) \S+ (\S+)$", output, re.MULTILINE)
    stuck += [name for name in dict.fromkeys(slow) if not re.search(rf"PASS .* {name}$", output, re.MULTILINE)]
    return ", ".join(stuck) or last_words(output)
