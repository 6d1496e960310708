# No moment parted a thief's deletions from the owner's sentence

**Who found it.** An independent test of removals.

**How it showed.** A thief struck out a clause and changed 400 to 900. No choice gave the owner's text.

**Cause.** Formats, deletions and settings were joined to the typing before them.

**Fix.** Each is [a moment of its own](undoing_a_thiefs_deletion_throws_out_a_colleague.md), and says what it did.

**Cost.** A replacement is two moments, its deletion and its insertion. The preview shows a deletion that would stay.

**Test.** The story `access/removal_as_of_a_moment_keeps_the_thiefs_deletions`.
