# Restoring a stranded link overwrites a colleague's later one

**How it showed.** A spoilt block strands a link that Ann made. Ben later links those words to the right address, and she receives that. Her `restore --all` puts the old
address back, and neither it nor `excluded` mentions his. Before stranded formats were restored, his stayed.
An independent test of the fixes found it.

**Cause.** In tideline content/recovery.rs, `plan_changes` signs each stranded format over whatever the words have been given since.

**Not fixed.** The story is `wrong/restoring_a_stranded_link_overwrites_a_later_one`.
