# Files copied out of an export undid a colleague's edits

**How it showed.** Ann copied an export with `cp *.md`, changed a line, and imported the copies. Ben's later edits were undone, even in a file that she never opened.

**Who found it.** An independent test of folders and Word files.

**Cause.** Without the hidden record, each file replaced the present text, whoever had written it.

**Fix.** Such an import, by the command or the API, is refused if it would delete a colleague's words, bring back what one deleted, or reorder what one moved (`undone.rs`). It quotes the edits, and `--replace` goes ahead.
After a move, the old dossier says who wrote what. Refusing every change to a colleague's words would also have stopped plain corrections, so a pasted passage counts as seen if the file keeps most of it, with a word found nowhere else.

**Cost.** A script that overwrites colleagues' words needs `--replace`. An import that changes a document reads the dossier's deletions once.

**Test.** `a_file_without_its_version_undoes_no_kind_of_edit_by_a_colleague` and the two after it in `plain_folders.rs`.
