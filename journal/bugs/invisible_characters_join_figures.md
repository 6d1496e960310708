# Invisible characters joined figures

`12`, a carriage return and `34` read as 1234 in the editor and on every other screen. So did an escape, a space of no width, or a soft hyphen. Only marks of direction
were drawn, because the editor's list of special characters had been replaced by those twelve.

Cleaning each way in cannot cure this: a colleague's program can sign any character, and stored text must read as it did. So the cure is where text is drawn:
`web/src/text/unseen.ts` for the editor, every other screen, paper and exports, and `unseen.rs` for the terminal.

Drawing all that Unicode calls ignorable would spoil Persian, Thai, hyphenated German and most emoji. Drawing them only between two digits fails in a comparison, where
the character is a piece of text by itself. So the rule is the other way round: a hint is excused only by a letter or an emoji beside it, in the same piece.

A carriage return at the end of a line is part of a Windows line ending, and has no sign. The cursor can rest after it, so typing there goes before it.

Tests: `web/tests/unseen.test.ts`.
