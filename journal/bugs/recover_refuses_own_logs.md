# `recover` refused the right phrase for a home that held only its logs

**How it showed.** `wrong/recover_refuses_own_logs`: the phrase was said to be of another key.

**Cause.** A key was recognized only by the small records.

**Fix.** It is tried on the mark of each log's end too, by the same test that [refuses a wrong
key](wrong_key_file_empties_logs.md). Nothing is written to the log.

**Cost.** None.

**Test.** `ownership::a_key_is_recognized_by_the_logs_alone`. Only the story was seen to fail without the fix.

**Attack.** A second engineer found three faults. The tests are in `ownership::`, and were seen to fail.

- A home that really held only `dossiers` was refused as one of format 1. The logs now say the format: `a_folder_of_logs_that_was_rescued_alone_makes_a_home_again`.
- Such a home has lost its notices, and was not taken for a restored one. Now it is, which the same test requires.
- The fix had made a way to lose work. One rescued log in a home with newer dossiers let `recover` write over the key of those. It now refuses:
  `a_recovered_key_never_replaces_one_that_has_work_of_its_own`.
