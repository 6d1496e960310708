# Two stories that end together share a line, and one failure goes unnamed

**Found by** a full run of CI on a busy machine, where `test_a_story_fails_unless_it_goes_as_its_opening_says` failed.

**How it showed.** A planted story that should have been named at the end of the report was not. The same could leave a real failure unnamed, though the part still failed.

**Cause.** Each of the runner's threads printed its own story's outcome. `print` writes the text and its line feed apart, so another thread's `FAILED` could land in the middle of a line, where `.ci/failures.py` does not look.

**Fix.** Only the runner's main thread prints. It costs nothing.

**Test.** `test_stories_that_end_together_are_each_named` in `.ci/test_parts.py`. It failed 7 times in 8 before, and none of 8 after.
