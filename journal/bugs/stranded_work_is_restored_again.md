# Stranded work was restored again

**How it showed.** After a restored lease had been corrected, the next `restore --all` signed a second one with the old figure.

**Who found it.** An independent test of the operator's tools.

**Cause.** Work counted as restored only while some document had exactly its name and text.

**Fix.** A record names the document that restored it, and it is not restored again while that one is listed.

**Cost.** `excluded` still shows the stranded text.

**Test.** The story `wrong/stranded_work_is_restored_again`.
