# Unaltered evidence

## Formatting hides no character

A pasted `12**34**56` was shown and exported as 123456. The stored text was right; Markdown took the stars for bold. Reading the
exporter showed that the class was much wider: it dropped `#`, `>`, backslashes, backticks, a link's brackets, a row of stars and
leading spaces, and turned the sign of "+ 5 degrees" into a bullet.

| Option | Why not, or why |
|---|---|
| Escape pasted text with backslashes | The stored text, which is what `cat`, search and the evidence file give, would be the altered one. Typing is not helped. |
| Hide only marks at the edges of words | Mends the example. `**REDACTED**`, "# 5 on the list" and "> 100 mg" are still changed. |
| Store formatting apart from the text | Right, and a change of format with its own merging rules. [It came later](formatting.md), and replaced the rest of this section. |
| **Hide nothing** | Plain text cannot say which stars are formatting, so this is the only rule that is never wrong |

Formatting now only adds a style, and its marks stay on the screen, in grey, on paper and in Word. That undoes a nicety: they used
to show only on the cursor's line. Someone who wants a fair copy of their own writing asks for it by name. The exporter has one
paragraph for each line, so a test can say that what comes out is what went in, character for character.

Asking by name was not enough. A fair copy turned "> 50%" into "50%", since one document holds both its author's headings and
other people's evidence. No better guess can be right, so the user is now shown each line that would change, with the characters that
would go, and ticks those that may. Marks beside a number start unticked.

## A file is read for sure, or refused

A dropped PDF was inserted as bytes, and Windows-1252 lost its accents. The browser could decode files by itself, but the command
line needs the same, so the peer does it for both. UTF-8 and UTF-16 can be recognized. The old encodings cannot be told apart for
sure, and a statistical guess is wrong without saying so, most of all on short files. So only Windows-1252 is tried, only where
bytes beyond ASCII mostly stand alone, and its owner is told. Russian and Chinese in their old encodings are refused. Polish in
Windows-1250 passes, with the wrong accents and that warning.
