# The version that was named said 900, and the screen said 400

**How it showed.** The test "version that is named".

**Cause.** The page showed the version that it had opened on, and the peer named its latest.

**Fix.** The page sends the version that it shows, and the naming follows just that. Every edit also follows its author's own and the permissions, so if those would make it read otherwise the peer refuses.

**Cost.** After such a refusal the user must open the history again.

**Test.** That test, in `web/tests/faithful-editing.test.ts`, which failed before the fix.

**Attack.** A second engineer ran the test on 27b17ac, where it fails, and tried nothing more.
