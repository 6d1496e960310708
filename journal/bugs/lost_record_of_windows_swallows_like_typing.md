# Typing was taken for saved once the record of windows was lost

**How it showed.** A "5" that never reached the peer vanished, because a command had typed one there.

**Who found it.** A review of kept typing.

**Cause.** With no record, content alone decided.

**Fix.** An edit counts as saved only if the record says that its window signed it. Otherwise the typing is shown to its author. A window does not sign until the record is written.

**Cost.** A disk that refuses the record now refuses the edit, which the browser keeps.

**Test.** "if the record of windows is lost", in `web/tests/kept-typing.test.ts`.
