# Search drops the number above a memo

**Found by** an independent test of the fixes to restored homes, Search and versions.

**How it showed.** A text file has its reference number on the first line, above From and To. Search does not find that number, and reports no gap.
With CONTROL=1 the line begins with "No.".
The program from before those fixes does not do this.

**Cause.** web/src/exhibits/reading.ts `BEFORE_MAIL` takes any number there for the length that Apple Mail notes.

**Fix.** A number is passed over only if it is padded as Apple Mail pads it.

**Test.** The story `wrong/search_drops_the_number_above_a_memo`, which failed before.
