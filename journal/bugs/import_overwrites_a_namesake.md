# An import replaced a colleague's document of the same name

**How it showed.** Ann imported `notes.md` while Ben, apart, made his own "notes". Hers became "notes (2)". She imported the same folder again, and all of his text was deleted.

**Who found it.** A tester of the clients.

**Cause.** A file goes to the document that is shown under its name, and of two namesakes that is the one with the lower id.

**Fix.** An import is refused whole if it would change a document that has a namesake for which it has no file. An export has a file for each.

**Cost.** To import just one of two namesakes, one must first be renamed.

**Test.** `a_file_that_may_be_for_either_of_two_namesakes_changes_neither` in the API's `content/documents/tests.rs`.

**A tester's attack.** Only the first script was run again, with eight pairs of namesakes. It held.
