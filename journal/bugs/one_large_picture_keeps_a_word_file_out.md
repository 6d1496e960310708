# One large picture kept a Word file out

**How it showed.** A scan of over 25 MB failed the whole import.

**Who found it.** An independent test of folders and Word files.

**Cause.** Its refusal as an exhibit ended the import. Pictures also counted against the limit on the file's text.

**Fix.** Such a picture is not unpacked, and is reported like any other that is left out. Pictures have a limit of their own.

**Cost.** Up to 256 MB of pictures are unpacked, where it was 64 MB.

**Test.** `picture-conversion.test.ts`.
