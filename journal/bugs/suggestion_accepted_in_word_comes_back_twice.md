# A suggestion that is accepted in Word comes back twice

**Found by** an independent tester of the clients.

**How it showed.** Ann retypes "Pets are allowed" as "No Pets are allowed indoors". Cy accepts that in Word, and returns the file. Two more suggestions come in, said to be made with tracking off, and *Accept all* gives "No No Pets are allowed indoors indoors."

**Cause.** Untracked differences are found word by word, so one suggestion comes back as several. `Sheet::gists` in `editor/markup.rs` joins changes only if at most a newline parts them.

**Fix.** The words that our suggestions would leave are compared with those that the file would leave, however the changes are cut up. Only new suggestions are counted as made with tracking off.

**Cost.** None.

**Test.** The story `wrong/suggestion_accepted_in_word_comes_back_twice`, and `word-return.test.ts`.
