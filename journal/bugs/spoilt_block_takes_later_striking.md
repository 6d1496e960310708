# A spoilt block took later striking with it

**How it showed.** After the block of one comma was spoilt, `restore --all` brought a later lease back as a plain "400900".

**Who found it.** It was a recorded cost of an earlier fix, and an independent test showed it on real programs.

**Cause.** Formats in stranded blocks were not read.

**Fix.** They are laid on the stranded characters and signed with the restored text. A stranded document keeps its last name. The striking of older words is quoted, as their deletion is.

**Cost.** Other formats and renamings of older documents are still not restored. Nor is a format on a passage that lies wholly inside it, when both its ends are in older text.

**Test.** The story `lost/spoilt_block_takes_later_striking`, and `a_stranded_document_has_the_lines_and_the_formatting_that_its_author_saw`, over 200 random histories.
