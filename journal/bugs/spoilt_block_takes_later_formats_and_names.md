# A spoilt block took later formats and names

**How it showed.** After the loss of one comma, `restore --all` brought back neither a later emphasis nor a renaming of an older document.

**Who found it.** An independent test of an earlier build.

**Cause.** Stranded formats and names were read only for stranded documents.

**Fix.** They are listed, and signed again in place, once. A link is not followed to an edit that its author signed later than the stranded block, since that has only taken a lost edit's place.

**Cost.** That last check goes by the author's clock. Formats and names given meanwhile [stay](restoring_a_stranded_link_overwrites_a_later_one.md).

**Test.** The story `lost/spoilt_block_takes_later_formats_and_names`.
