# An exhibit was freed under a deletion that was then excluded

**How it showed.** In the story `lost/exhibit_freed_under_an_excluded_deletion`, the exhibit came back on the list with its bytes gone.

**Cause.** `--free` skipped the search for another holder if the exhibit was deleted, though any editor can sign a deletion, and it is provisional.

**Fix.** The exception is gone. The last copy goes only by `--destroy-for-ever`, which neither `--yes` nor `--json` gives.

**Cost.** The space of a deleted exhibit that nobody else holds is got back only by that override, which the editor does not offer.

**Test.** `exhibits::the_last_copy_of_a_deleted_exhibit_goes_only_by_its_own_override`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer read the fix and its test, and tried nothing more.
