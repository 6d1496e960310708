# Thousands of comments just too short to be abridged froze the page

**How it showed.** In an attack on [abridging](long_comments_freeze_the_page.md). With 3,000 replies of 498 characters that changed direction at each letter, opening the comments took 7 s on a busy machine.

**Cause.** Each counted as one, and all were laid out at once.

**Fix.** A remark is laid out only when it comes near the screen. Those replies now take 1.1 s, as plain ones do.

**Cost.** The scroll bar moves a little as remarks come into sight.

**Test.** "comments that are out of sight", in `web/tests/shown.test.ts`, which failed before the fix.

**Attack.** The replies were made threads, and searched for. [Both still froze the page](search_draws_every_comment.md). A remark that was copied into the text was also said to be hidden by its new style, which is mended.
