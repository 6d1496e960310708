# "Try again" moved from under the pointer

**How it showed.** The test of a file that nobody can send failed once in 200 runs on a busy machine. Its click on "Try again" had done nothing.

**Cause.** The bar of a fetch that had failed stayed until the list was next read, up to 0.7 s later. The button below it then moved up by more than half its height. That this is what the failed run met is inferred from its timing.

**Fix.** The bar goes as the failure is shown.

**Cost.** None.

**Test.** "the button that tries a fetch again", in `web/tests/exhibits.test.ts`, which failed before the fix.

**Attack.** An engineer who had not written it opened an exhibit in Chromium whose only holder had been killed. The button kept its place through two failures and the holder's return, and then fetched the file. Nothing was found.
