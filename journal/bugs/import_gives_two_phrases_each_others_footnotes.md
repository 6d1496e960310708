# An import gives two phrases each other's footnotes

**Found by** an independent test of the fixes to an import's labels, striking and footnotes.

**How it shows.** In an exported file, Ann makes "The rent† and the deposit†" into "The deposit† and the rent†". Each then refers to the other's footnote, and nothing says so.

**Cause.** tideline content/diff replaces the two words and keeps the daggers, and content/carried_formats leaves a kept dagger its note.

**Fix.** A sign that keeps its note, while the word that it followed now has another, is [marked](../import-claims.md), and the import says so.

**Test.** The story is `wrong/import_gives_two_phrases_each_others_footnotes`.
