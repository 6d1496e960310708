# Search missed accented and spaced words in a PDF

**How it showed.** It read "M ¨uller" and "C O N F I D E N T I A L".

**Who found it.** An independent test of the editor.

**Cause.** The spaces that pdf.js guesses were trusted.

**Fix.** A free accent joins its letter, and whole words are found in a PDF whatever spaces they have.

**Cost.** "apart" finds "a part" there.

**Test.** The story `wrong/search_misses_accented_and_spaced_words_in_a_pdf`.
