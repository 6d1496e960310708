# A closed window's typing waited for a reload

**How it showed.** Ann closed a second window as she typed. The first went on saying that not all was saved, and nothing saved it.

**Who found it.** A tester who attacked the fix for [saved_while_kept_typing_trickles_in](saved_while_kept_typing_trickles_in.md).

**Cause.** Abandoned typing was sought only when the peer came back, or the user's rights or the list of documents changed.

**Fix.** A window that sees another write an outbox waits for its lock, and then saves whatever is left (`Outbox.onAbandoned`).

**Cost.** One waiting lock for each such outbox.

**Test.** "when it is closed is saved by another", in `web/tests/misplaced.test.ts`, which failed before the fix.

**Later.** A window that was opened after the other's last keystroke had seen no write, and so waited for nothing. It now also waits for the locks of the entries that it finds when it opens.
"so is what it typed before the other was opened", in the same file, failed before that.

**A tester's attack.** A window was closed 16 times just after typing, and reloaded 16 times, while a second window was open. It held, since every key was saved once and both windows ended by saying so.
