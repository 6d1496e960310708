# An export advises deleting a file with unimported work (open)

**Found by** an independent tester of the clients, by reading the code and then on real peers.

**How it showed.** Ann added a paragraph to her file, and Ben renamed the document. Her next export succeeded, and said of the file "delete it before you hand the folder to anyone". An import then made a second document of it.

**Cause.** `export` looks for changes only in the files that it is about to write. It does not compare a left file with its recorded hash, and it drops that file's basis.

**Fix.** A file that the export would leave behind is judged by its recorded hash too, and a changed one stops the export.

**Cost.** One more read of each such file.

**Test.** The story `wrong/export_advises_deleting_a_file_with_unimported_work` is expected to fail.
