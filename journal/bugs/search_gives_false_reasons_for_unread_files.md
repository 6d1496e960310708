# Search gave false reasons for unread files

**How it showed.** A .doc was "not a Word document", and a spreadsheet "an archive".

**Who found it.** An independent test of the editor.

**Cause.** The reasons were worded for one kind of file each.

**Fix.** Older files of Office are told by their signature, and a reason of size gives the limit.

**Test.** The story `wrong/search_gives_false_reasons_for_unread_files`.
