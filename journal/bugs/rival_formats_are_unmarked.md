# Two formats of the same words are decided with no mark (open)

**How it showed.** Two people link one word to different addresses while apart. One link wins, and nobody is told.

**Cause.** Only changes of text are compared. A format names the foremost format that its author saw in the whole document, and no other.

**Tried.** Only on paper. That name proves that a rival was unseen if the rival ranks above it, but says nothing once the winner has made
other formats while apart. To mark those cases too would mark honest corrections, and no choice could clear the mark. A fix needs a record of what was
seen before each format, as text has, and a way to offer a format as a wording. There was no time to build those.

**Test.** `two_links_that_are_put_on_one_word_at_once_collide` in the core's `unmarked.rs`, which is expected to fail.
