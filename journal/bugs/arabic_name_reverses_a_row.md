# A row that began with an Arabic name had its figures under the wrong headings

**How it showed.** The test "Arabic name".

**Cause.** Each line ran in the direction of its first letter, and a row is a line.

**Fix.** Rows always run from the left, as they do on paper and in Word files. Each cell has its own direction.

**Cost.** A table that is all in Arabic has its first column on the left.

**Test.** That test, in `web/tests/faithful-editing.test.ts`, which failed before the fix.

**Attack.** A second engineer ran the test on 27b17ac, where it fails, and tried nothing more.
