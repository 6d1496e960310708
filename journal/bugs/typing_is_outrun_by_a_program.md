# Typing stayed unsaved while a program kept editing

**How it showed.** Every try crossed with another edit by the same user.

**Who found it.** A review of kept typing.

**Cause.** Such an edit was always sent back, since it could not be recognized after a lost answer.

**Fix.** After three tries it is moved past edits that do not touch it. If that answer is lost too, the typing is shown to its author, and not sent again.

**Cost.** In that last case saved typing can be shown as unsaved.

**Test.** "typing that a program keeps outrunning", in `web/tests/kept-typing.test.ts`.
