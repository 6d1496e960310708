# With thousands of restyled paragraphs unsaved, each key held the page for over a second

**How it showed.** An engineer who attacked [the keeping of unsaved formatting](unsaved_striking_is_lost_in_a_restore.md) found it. 3,000 paragraphs were numbered while the peer was down, and each later keystroke took 1.3 s on a busy machine.

**Cause.** Each restyled paragraph became a passage, and the whole text was searched for each one's like whenever the unsaved work was stored.

**Fix.** Only the first hundred are sought. The others are presumed to have a like.

**Cost.** If the home is then restored from a backup, those others are shown as unsaved, where they could have been placed.

**Test.** "only so many unsaved passages", in `web/tests/stranded.test.ts`, which failed before the fix.
