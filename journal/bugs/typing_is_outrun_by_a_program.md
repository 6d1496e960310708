# Typing stayed unsaved while a program kept editing

**How it showed.** Every try crossed with another edit by the same user.

**Who found it.** A review of kept typing.

**Cause.** Such an edit was always sent back, since it could not be recognized after a lost answer.

**An attempt, undone.** After three tries it was moved past edits that did not touch it. If that answer was lost too, the typing was shown to its author, and not sent again.

Two windows of one person can outrun each other too, and the fault test "three windows type at one place over failing lines" then failed once, with typing left unsaved for good.

**Fix.** After two vain tries it is moved past edits that do not touch it, and first the peer writes down where in the log it will begin (`editor/overtaking.rs`). If the answer is lost, the peer moves the editor's
unconfirmed edits up to that place in the same way, finds them there, and sends the editor its own text with the steps that it lacks. So what was typed meanwhile is saved too.

**Cost.** One more synced write for such a save. Typing at the very place that the program changes is still sent back, as it is for a colleague's.

**Test.** "typing that a program keeps outrunning" and "so is what follows such typing", in `web/tests/kept-typing.test.ts`.
