# `--since` an edit undid an earlier removal from another device

**Who found it.** An independent test of access.

**How it showed.** Gus removed Mal and let Cat in on his desktop. His laptop, which had heard neither, was stolen. A removal as of the thief's edit undid both acts, and Mal read new text.

**Cause.** [An earlier fix](revoke_since_keeps_a_thiefs_later_grant.md) took every permission operation that the edit did not link to have overtaken it, unless a forked edit showed a second copy of the key.

**Fix.** An ordinary grant or removal leaves out its author's edits only if they are a heavy backlog. So one that arrived before the edit stays if the author's edits outside its past are light.

**Cost.** The backlog is judged by what has arrived. If the thief wrote more than 16 KiB, the other device's acts still go. If a sync broke off after his first edit and before 16 KiB of a heavy backlog, a grant that overtook it stays. Nothing signed tells these histories apart. The preview names the acts in both cases.

**Test.** The story `access/revoke_since_undoes_an_earlier_removal_from_another_device`.

**Asking instead.** To refuse until the user has kept or dropped *every* act that the edit does not link would fail this story and the last, which rightly go through on a plain yes. So the guess stands only while no sign speaks against it
(`permissions/unordered.rs`). An act that would go is asked about if it claims an earlier time than the edit, or if anyone else's work arrived between the two. One that would stay is asked about if it claims a later time, or its author's edits are still awaited.
A thief who alters the times can only avoid the question, and the preview still names each act. The test is `stolen_keys::an_act_that_may_lie_on_either_side…`.
