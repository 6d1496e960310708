# Typing stayed unsaved while a program kept editing

**How it showed.** Every try crossed with another edit by the same user.

**Who found it.** A review of kept typing.

**Cause.** Such an edit was always sent back, since it could not be recognized after a lost answer.

**An attempt, undone.** After three tries it was moved past edits that did not touch it. If that answer was lost too, the typing was shown to its author, and not sent again.

Two windows of one person can outrun each other too, and the fault test "three windows type at one place over failing lines" then failed once, with typing left unsaved for good. That is worse than the wait, so the bug is open. A fix needs a record of which edits were saved.

**Test.** "typing that a program keeps outrunning", in `web/tests/kept-typing.test.ts`, which is expected to fail.
