# Compare showed a moved picture as a blank line

**Found by** an independent test of the clients.

**How it showed.** A photograph went from under "Before the works" to under "After the works". Compare showed only two line endings.

**Cause.** Pictures were only counted, so one that both versions have was never named.

**Fix.** Each is followed through the changes of the text. If it is not where they would leave it, it is named at both places, with the words before it.

**Cost.** A picture that is both moved and copied is not followed.

**Test.** The story `wrong/compare_shows_a_moved_picture_as_a_blank_line`, which failed before.
