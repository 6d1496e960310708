# Waiving one bar freed another man's puppet

**Who found it.** An independent test of removals.

**How it showed.** Ann lowered Mal's puppet to reader, and repeated his removal with `--since`. Waiving the last other bar then freed the puppet.

**Cause.** The repetition looked for puppets along the grants that stood after it. Mal's had fallen, but Ann's demotion had given the puppet another seat.

**Fix.** It follows the grants that stood before it, so the puppet is removed with her maker.

**Cost.** None.

**Test.** The story `access/waiving_one_bar_frees_another_mans_puppet`.
