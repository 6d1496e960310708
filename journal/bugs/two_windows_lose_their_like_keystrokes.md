# " 500 pounds" from a second window was saved as "0 pounds"

**How it showed.** The test "two windows", and row 32 of the admitted bugs.

**Cause.** The peer knew a window's unconfirmed edits by their content alone, so another window's like keystrokes were taken for them.

**Fix.** Before a queue signs, unless it was the last to, the peer durably records from where in the log it does (`editor/queue_history.rs`). An edit in another queue's stretch is never recognized. Asking only about edits that had been sent was considered first, but both windows can have sent the same key to a peer that had hung.

**Cost.** A new record, and one more sync of the disk at the first keystroke in a window. If the record is lost, or 256 changes of window have passed, [like typing is shown to its author](lost_record_of_windows_swallows_like_typing.md).

**Test.** That test, in `web/tests/faithful-editing.test.ts`, which failed before the fix.

**Attack.** A second engineer ran the test on 27b17ac, where it fails. It had been changed to pass at the first right text, which would miss a later doubling, so its wait was put back.
