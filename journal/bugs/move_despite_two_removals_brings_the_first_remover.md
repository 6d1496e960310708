# An escape from two removals brought the first remover along

**How it showed.** A review of the known issues, in `access/move_despite_two_removals_brings_the_first_remover`. Mal removed Ann, and his ally seated and removed her again. Her escape left her words behind and brought Mal.

**Cause.** It looked only at her last seat.

**Fix.** `Dossier::ouster_of` goes back through all her seats. It undoes an earlier removal if work of hers is excluded, and nobody but her removers has written since. Otherwise it only leaves that remover behind, since a year-old removal must not cost a year's work.

**Cost.** An honest admin who once demoted her is left out, unless he promoted her again or `--only` names him. The preview lists him.

**Test.** In `moving_ousted`, `nor_by_undoing_her_grant_or_by_seating_her_again_to_remove_her_twice` and the test after it.
