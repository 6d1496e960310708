# Restoring a stranded link overwrites a colleague's later one

**How it showed.** A spoilt block strands a link that Ann made. Ben later links those words to the right address, and she receives that. Her `restore --all` puts the old
address back, and neither it nor `excluded` mentions his. Before stranded formats were restored, his stayed.
An independent test of the fixes found it.

**Cause.** Each stranded format or name was signed over whatever had been given since.

**Fix.** One is signed again only over what its author is known to have seen, which is [judged edit by edit](../stranded-work.md). A format is given to the rest of its words, and what is left is listed with the reason.

**Test.** The stories `wrong/restoring_a_stranded_link_overwrites_a_later_one` and `lost/spoilt_block_takes_later_settings`.
