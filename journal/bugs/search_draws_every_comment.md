# Thousands of comments froze a search, and their quotations the list

**How it showed.** In an attack on [laying out only what is in sight](many_middling_comments_freeze_the_page.md). With 3,000 comments that changed direction at each letter, each in a thread of its own, a search for them held the page for 6.6 s on a busy machine, and opening the comments for 3.2 s.

**Cause.** A search drew every comment that it found. In the list, only a remark waited to come into sight, and not the passage that its thread quotes.

**Fix.** A search draws the first 200, as it does of everything else, and says so. A whole thread waits to come into sight. The two now take 0.5 s and 1 s.

**Cost.** A search for common words lists fewer comments.

**Test.** "a search draws only so many", in `web/tests/shown.test.ts`, which failed before the fix. Only the experiment covers the threads.

**Attack.** An engineer who had not written it read the change, and found nothing. It was not attacked in a browser.
