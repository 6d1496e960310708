# A newcomer passed later text to the removed

**Found** by an independent test of 0.4.0, and now and then by the audit's storms. Eve synced with Bob while his first copy was arriving, and read what Ann had written after removing her.

**Cause.** A copy with an empty graph took everyone for a member. But it already held notices, and the bare edits that came with them.

**Fix.** `Replica::access` goes by the notices as soon as there is one. A copy with neither graph nor notices holds nothing that it could send.

**Cost.** None.

**Test.** The story `access/newcomer_passes_later_text_to_the_removed`.
