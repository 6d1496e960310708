# Any site could lock the browser out

**How it showed.** The test "another site".

**Cause.** A token in the address replaced the stored one unchecked.

**Fix.** It is kept only once the peer has accepted it.

**Cost.** One more request on entering that way.

**Test.** That test, in `web/tests/faithful-editing.test.ts`, which failed before the fix.

**Attack.** A second engineer ran the test on 27b17ac, where it fails, and put back its limit of five seconds, which had been eased.
