# A move leaves stranded work behind in silence

**Found by** an independent test of the operator's tools.

**How it shows.** A spoilt block strands Ann's lease and exhibit. `move` refuses the damaged copy, so she accepts the loss and moves. Nothing in the move or in the new dossier says that they stayed behind: `excluded` and `restore --all` under the dossier's name find nothing, and its backups pass without them.

**Cause.** tideline moving/ never asks for the stranded blocks (content/stranded.rs).

**Open.** The story `wrong/move_leaves_stranded_work_behind_in_silence` is expected to fail.
