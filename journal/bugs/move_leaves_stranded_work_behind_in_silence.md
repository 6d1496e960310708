# A move leaves stranded work behind in silence

**Found by** an independent test of the operator's tools.

**How it shows.** A spoilt block strands Ann's lease and exhibit. `move` refuses the damaged copy, so she accepts the loss and moves. Nothing in the move or in the new dossier says that they stayed behind: `excluded` and `restore --all` under the dossier's name find nothing, and its backups pass without them.

**Cause.** tideline moving/ never asks for the stranded blocks (content/stranded.rs).

**Fix.** The preview of a move says so. In the new dossier, `excluded` and `restore` reach the text and exhibits that are stranded in the old ones and were not restored there (`stranded_before_move.rs`), if the mover is trusted. Refusing the move was rejected: it would hold up an escape, and do nothing for a colleague who follows. A tester found that the first fix restored the work again after another move, so the dossiers between are asked too.

**Cost.** Those two commands load the old dossier. Stranded formats and names of older documents are restored only there.

**Test.** The story `wrong/move_leaves_stranded_work_behind_in_silence`, and `lost/stranded_work_is_out_of_reach_after_a_move`.
