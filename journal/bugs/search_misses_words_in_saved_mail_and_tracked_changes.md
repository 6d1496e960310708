# Search misses words in saved mail and tracked changes

**Found by** an independent test of the clients.

**How it showed.** Search misses words, and names no file: in an e-mail that Notepad saved with a byte order mark or that Apple Mail stored, in a phrase that runs over two quoted lines of a reply, and in a figure of which a tracked change replaced one digit.

**Cause.** web/src/exhibits/reading.ts `isMail` wants a field first, so the first two are searched undecoded. parser.ts keeps each line's ">", and reads a deletion apart from the words around it.

**Fix.** What a saved e-mail has before its first field is passed over, and so is the quoting of each further line. Each word that a tracked deletion touches is also read as it was.

**Test.** The story `wrong/search_misses_words_in_saved_mail_and_tracked_changes`, which failed before.
