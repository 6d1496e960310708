# A copy with no operation passed text to someone who was removed

**How it showed.** `tideline-audit run 18` broke `secrecy` once: a removed editor's log had 54 edits that followed his removal.

**A wrong guess.** The first of those edits was signed 0.12 s after the removal, by a laptop that had just restarted with flipped bytes, so that moment was suspected.
But the record shows that he was without them for 20 s more. They then came at once, and were exactly one admin's edits up to her next removal. That is the shape of a bare pack.

**Cause.** `Replica::access` took everyone for a member while the graph was empty, since "with no roster there is nothing to give away". A copy with no operation can hold notices, though: when its log is lost,
or when its first copy has brought only the preface. Bare packs wait with those, and it passed them on with the notices to a caller whom the same notices removed. In the audit, the admin's disk had just been emptied, and he called her a second later.
The record does not name the sender, so that last step is inferred.

**Fix.** It believes callers only while it holds no permission at all, not even as a notice. Two tests of `lost_disk` showed the leak, in 0.2 s each.
