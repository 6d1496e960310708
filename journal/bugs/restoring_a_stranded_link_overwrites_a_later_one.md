# Restoring a stranded link overwrites a colleague's later one

**How it showed.** A spoilt block strands a link that Ann made. Ben later links those words to the right address, and she receives that. Her `restore --all` puts the old
address back, and neither it nor `excluded` mentions his. Before stranded formats were restored, his stayed.
An independent test of the fixes found it.

**Cause.** Each stranded format or name was signed over whatever had been given since.

**Fix.** One is signed again only if all that it would cover is known to be earlier. A colleague's edit must be in the past of the author's stranded blocks. The author's own may instead be no later by their clock, to the second.

**Cost.** A format that a later one covers only in part is left out whole, as is one over a colleague's format that the stranded blocks do not prove to be earlier. `excluded` still lists it.
The stranded blocks are judged together, so what arrived between two of them can count as earlier than both.

**Test.** The story `wrong/restoring_a_stranded_link_overwrites_a_later_one`. Names, and the author's own later formats, have none.
