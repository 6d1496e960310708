# An edit at a sentence's very end may leave a collision unmarked

[The design of marks](../collisions.md#what-it-misses) predicts this. An independent test **did not reproduce it** in 64 histories on real peers: sentences parted by a space or a line's end, an insertion,
replacement or deletion at the first one's end, and the middle one deleted or excluded. Nor did it get a clause that was cut in halves to come back unmarked, in 14 ways.

**Found and fixed.** It takes a page that has yet to be sent the sentence between: see [the last marks that were missed](../last-missed-marks.md).
