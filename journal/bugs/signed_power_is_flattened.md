# A pasted power of -6 came in as a subtraction, and nothing was said

**How it showed.** An engineer who attacked [the notices of raised digits](pasted_layout_changes_figures.md) found it. A -6 that a style had raised made "10-6", and a 6 that was raised by `inset` made 106.

**Cause.** A doubt was reported only where two digits met, and `inset` was not known to move anything.

**Fix.** A sign or a bracket before the digit, and `inset`, are reported too.

**Cost.** A few more notices.

**Test.** "a power that has a sign", in `web/tests/doubtful-conversion.test.ts`, which failed before the fix.
