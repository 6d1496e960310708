# Import deletes a picture that was exported as a blank line

**Found by** an independent test of the clients.

**How it shows.** `export` writes a picture with no caption as a blank line, and does not say so. Closing up two blank lines in the file, as Markdown formatters do, makes `import` delete the picture in silence.

**Cause.** tideline content/documents/ merges characters alone, and the picture is the style of a line feed.

**Fix.** Where a file only closes up blank lines, their pictures are taken out of what the file is held to have begun as, and so stay. If a picture goes along with lines of words, the import of a folder says so.

**Cost.** A document with pictures is compared twice. A file cannot delete a picture by itself.

**Test.** The story `lost/import_deletes_a_picture_that_was_exported_as_a_blank_line`.
