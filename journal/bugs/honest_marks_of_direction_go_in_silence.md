# Honest marks of direction were lost in silence

**How it showed.** In an attack on [leaving them out](marks_of_direction_leave_in_exports.md). In Hebrew, -500 reads 500- without its mark. No export, print or copy in the editor said that it was left out, and nor did `export --json`. Importing the exported file deleted the mark from the document if the word before it had been changed. And struck words that were dragged with a mark among them became live.

**Cause.** Only the command line's warning knew of the loss. An import compared the file with a text that had marks. A drop compared its text with the selection, marks and all, and so took it for another program's.

**Fix.** The editor lists each place (`export/marks.ts`), and `--json` names the files under `marks_left_out_of`. An import first gives a file the marks of the words that it has not changed (`with_marks_of`). A drop compares without them.

**Cost.** The marks still do not leave, so such text must be checked in the other program. A document that has marks is compared twice by an import.

**Test.** "says where it leaves out" and "words that are dragged", in `web/tests/shown.test.ts`, which failed before the fix, and `an_exported_file_that_is_edited_beside_a_mark_of_direction_does_not_delete_it`, whose case failed by hand.

**Attack.** A text with marks at both ends, on a line of their own, around -500 and after an emoji was exported. It was imported seven times, with words added and changed, with other line endings, and emptied. The words were always those of the file, and only the mark of a changed word went. Nothing was found.
