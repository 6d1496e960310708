# A returned file loses the striking of suggested words (open)

**Found by** an independent tester of the clients, by reading the code and then on real peers.

**How it showed.** Cy struck through two words of a suggested sentence, as a tracked change of formatting. The import said "0 suggestions and 0 comments came in. Here already: 1 more."

**Cause.** `agree` (`editor/markup/departures.rs`) compares words alone, and so does the gist of a change of words. The file's change then passes for ours.

**Open.** It is not fixed.

**Test.** The story `lost/returned_file_loses_the_striking_of_suggested_words` is expected to fail.
