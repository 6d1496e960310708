# A returned file hides that a withdrawn figure was accepted (open)

**Found by** an independent tester of the clients, by reading the code and then on real peers.

**How it showed.** A suggestion of 450 for 400 went out, and was then rejected here. The other side accepted it in Word. The import said "0 suggestions and 0 comments came in. Here already: 1 more", though 450 was neither in the text nor waiting.

**Cause.** `Markup::plan` holds the file against every suggestion that went out, whether or not it has been rejected since, and an accepted one reads the same as one that is still tracked.

**Open.** It is not fixed.

**Test.** The story `wrong/returned_file_hides_that_a_withdrawn_figure_was_accepted` is expected to fail.
