# 009 could still be read as 900 in an export, a copy, a box, or the name of a document

**How it showed.** In an attack on [the dots](marks_of_direction_reverse_a_figure.md). The marks left in plain text, in Markdown and on the clipboard, and `export` [only warned](marks_of_direction_leave_by_the_command_line.md). They were obeyed in the box for one's own wording of a collision, and on the page of excluded work.

**Cause.** Each screen and each export had to remember them.

**Fix.** Every piece of text that any screen draws is dotted in one place (`text/unseen.ts`). Every export, the clipboard and the boxes that are filled in beforehand leave the marks out. An import does not take their absence for a change. Only `cat` still gives them, to a program, since it is the text itself; a terminal is not sent them.

**Cost.** Honest Hebrew and Arabic lose their marks on the way out, and when they are cut and pasted. An import cannot delete a document's last mark alone.

**Test.** The last two in `web/tests/shown.test.ts`, which failed before the fix, and `a_figure_that_marks_of_direction_would_reverse_is_quoted_as_typed_when_it_goes_out`.

**Attack.** Another engineer tried honest Hebrew, and found [four ways in which its marks went in silence](honest_marks_of_direction_go_in_silence.md). A mark that was pasted into a box was [still obeyed there](marks_of_direction_are_obeyed_in_a_box.md).
