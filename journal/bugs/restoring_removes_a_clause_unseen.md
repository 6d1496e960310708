# Restoring a version removed a clause unseen

**Found** by an independent test of the editor. Ben added a clause while Cat had History open. She restored a version, and his clause went without her having seen it.

**Cause.** History keeps the latest version that it opened with, and restoring did not say which that was.

**Fix.** The dialog shows what has arrived since. The request names the version that was `seen`, and is refused if the document has changed again.

**Cost.** Restoring fails while a colleague types in that document.

**Test.** "restoring first shows what has arrived since the history was opened", in `web/tests/named-versions.test.ts`.
