# A returned file hides that a withdrawn figure was accepted

**Found by** an independent tester of the clients, by reading the code and then on real peers.

**How it showed.** A suggestion of 450 for 400 went out, and was then rejected here. The other side accepted it in Word. The import said "0 suggestions and 0 comments came in. Here already: 1 more", though 450 was neither in the text nor waiting.

**Cause.** `Markup::plan` holds the file against every suggestion that went out, whether or not it has been rejected since, and an accepted one reads the same as one that is still tracked.

**Fix.** The reader says which changes the file has as settled text. If one of those is a suggestion that has since been rejected, reworded or excluded here, a comment and the notice say so. It does not come as a suggestion, which would double words that were reworded or typed by hand meanwhile.

**Cost.** One more field in each change of the request.

**Test.** The story of this name, which failed before, and `word-return.test.ts`.
