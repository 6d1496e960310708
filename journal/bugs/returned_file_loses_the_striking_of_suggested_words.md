# A returned file loses the striking of suggested words

**Found by** an independent tester of the clients, by reading the code and then on real peers.

**How it showed.** Cy struck through two words of a suggested sentence, as a tracked change of formatting. The import said "0 suggestions and 0 comments came in. Here already: 1 more."

**Cause.** `agree` (`editor/markup/departures.rs`) compares words alone, and so does the gist of a change of words. The file's change then passes for ours.

**Fix.** Wherever the file has our words, tracked or accepted, each is compared with its twin there (`markup/looks.rs`): emphases, outside links, and the style of a line that it begins. A comment and the notice say what differs.

**Cost.** It is made by hand, since no suggestion can format the words of another. A word that the file also cuts in two is not compared.

**Test.** The story of this name, which failed before, and `word-return.test.ts`.
