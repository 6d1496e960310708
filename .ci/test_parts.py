"""Plants failures for the real test runners to meet, and reads the last twenty lines of the report."""

import contextlib
import io
import shutil
import tempfile
import unittest
from pathlib import Path

from parts import Part, Run

PROJECT = Path(__file__).resolve().parent.parent


class Planted(unittest.TestCase):
    def setUp(self):
        self.place = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.place)

    def plant(self, name, text):
        (self.place / name).parent.mkdir(parents=True, exist_ok=True)
        (self.place / name).write_text(text)

    def ending(self, *commands, deadline_s=300):
        run = Run(self.place)
        with contextlib.redirect_stdout(io.StringIO()):
            run.stage([Part(f"part{nth}", f"cd {self.place} && {it}", deadline_s) for nth, it in enumerate(commands)])
        return "\n".join("\n".join(run.report()).splitlines()[-20:])

    def test_a_pass_is_called_one(self):
        self.assertTrue(self.ending("true").endswith("Every part passed."))

    def test_each_of_fifty_failures_in_rust_is_named_with_its_error(self):
        tests = [f'#[test] fn planted_{n}() {{ println!("{"chatter " * 99}"); panic!("fault {n}."); }}' for n in range(50)]
        self.plant("planted.rs", "\n".join([*tests, "#[test] fn sound() {}"]))
        ending = self.ending("rustc --test planted.rs && ./planted")
        for n in range(50):
            self.assertRegex(ending, rf"planted_{n}: planted.rs:\S+ fault {n}\.")
        self.assertNotIn("sound", ending)

    def test_failures_under_nextest_are_named_with_their_errors(self):
        self.plant("Cargo.toml", '[package]\nname = "planted"\nedition = "2024"')
        self.plant(".config/nextest.toml", '[profile.default]\nfail-fast = false\nfailure-output = "final"')
        tests = [f'#[test] fn planted_{n}() {{ println!("{"chatter " * 99}"); panic!("fault {n}."); }}' for n in range(9)]
        tests += ['#[test] fn refused() -> Result<(), u8> { Err(7) }', "#[test] fn died() { std::process::abort() }"]
        self.plant("src/lib.rs", "\n".join([*tests, "#[test] #[should_panic] fn cured() {}", "#[test] fn sound() {}"]))
        ending = self.ending("cargo nextest run --target-dir target")
        for n in range(9):
            self.assertRegex(ending, rf"planted_{n}: src/lib.rs:\S+ fault {n}\.")
        for line in ["refused: Error: 7", "died: (test aborted with signal 6", "cured: note: test did not panic"]:
            self.assertIn(line, ending)
        self.assertNotIn("sound", ending)

    def test_the_editors_failures_are_named(self):
        (self.place / "node_modules").symlink_to(PROJECT / "web/node_modules")
        tests = [f'test("planted {n}", () => {{ throw new Error("fault {n}"); }});' for n in range(2)]
        self.plant("a.test.js", "\n".join(['const { test } = require("@playwright/test");', *tests]))
        self.plant("playwright.config.js", 'module.exports = { reporter: "list", projects: [{ name: "long" }] };')
        ending = self.ending("node_modules/.bin/playwright test")
        for n in range(2):
            self.assertIn(f"planted {n}: Error: fault {n}", ending)

    def test_a_story_fails_unless_it_goes_as_its_opening_says(self):
        self.plant("docs/KNOWN_ISSUES.md", "| **Rent.** |")
        mark, bug = "# Fails with: the rent\n# Known issue: Rent\n", "print('BUG: the {} is wrong'); exit(1)"
        self.plant("testing/stories/lost/expected.py", mark + bug.format("rent"))
        self.plant("testing/stories/lost/unlisted.py", mark.replace("Rent", "Fee") + bug.format("rent"))
        self.plant("testing/stories/lost/otherwise.py", mark + bug.format("fee"))
        self.plant("testing/stories/access/lucky.py", mark)
        self.plant("testing/stories/wrong/relapsed.py", bug.format("rent"))
        self.plant("testing/stories/stops/broken.py", mark + "raise OSError('the rent')")
        ending = self.ending(shutil.copy(PROJECT / "testing/stories/run", self.place / "testing/stories"))
        for line in ["lost/unlisted:", "otherwise: the fee is", "lucky: it holds", "relapsed: the rent is", "broken: it broke down"]:
            self.assertIn(line, ending)
        self.assertNotIn("lost/expected", ending)

    def test_stories_that_end_together_are_each_named(self):
        self.plant("docs/KNOWN_ISSUES.md", "")
        for n in range(64):
            story = f"testing/stories/{['lost', 'access', 'wrong', 'stops'][n % 4]}/planted_{n}.py"
            self.plant(story, "print('BUG: the rent', 'x' * 90000, sep='\\n', end=''); exit(1)")
        ending = self.ending("JOBS=64 " + shutil.copy(PROJECT / "testing/stories/run", self.place / "testing/stories"))
        for n in range(64):
            self.assertIn(f"/planted_{n}: the rent", ending)

    def test_no_failure_hides_another(self):
        self.plant("Makefile", "one:\n\t@echo 'FAILED lost/planted: first'; false\ntwo:\n\t@echo second; false\n")
        ending = self.ending("MAKEFLAGS= make -k one two", "echo third; false")
        for line in ["lost/planted: first", "make two: second", "part1: third"]:
            self.assertIn(line, ending)

    def test_a_part_that_hangs_is_stopped_and_named(self):
        ending = self.ending("echo test a::stuck has been running for over 60 seconds; sleep 900", deadline_s=5)
        self.assertRegex(ending, r"part0 hung, and was stopped after \d+ s: a::stuck")
        ending = self.ending("echo '  SLOW [> 60.000s] (───) planted a::stuck'; sleep 900", deadline_s=5)
        self.assertRegex(ending, r"part0 hung, and was stopped after \d+ s: a::stuck")


unittest.main()
