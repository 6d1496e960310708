# The test of an editor who is beyond the quota failed now and then

**How it showed.** Under heavy load, the preview of the removal once took over 20 s. Repeating the test showed a second failure, in which an alert never went.

**Cause.** The preview counted the words of the whole flood twice, and the yes once more, though only one count is shown. Each took about 2 s in the tests' build, against 0.2 s for the removal itself. The second failure was the test's own. It expected no alerts, and passed only if it asked before the admin was [rightly told](removed_editors_work_cut_short_in_silence.md) that the rest of the flood is on its author's computer.

**Fix.** The words are counted once. The test waits for exactly that alert.

**Cost.** None. The one count still takes time in proportion to the flood.

**Test.** "an editor whose work is beyond the quota", in `web/tests/permissions.test.ts`. No test measures the count.

**Attack.** Another engineer read the change to the test, which is as strict, and ran it in the whole suite on an overloaded machine.
