# Search guessed an exhibit's encoding in silence

**How it showed.** Łódź was missed in a Polish text.

**Who found it.** An independent test of the editor.

**Cause.** The peer's word that it had guessed was dropped.

**Fix.** The file is named, as is an e-mail with letters that could not be decoded.

**Cost.** A Western text that was guessed rightly is named too.

**Test.** The story `wrong/search_guesses_an_exhibits_encoding_in_silence`.
