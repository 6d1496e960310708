# `recover` refused the right phrase for a home that held only its logs

**How it showed.** `wrong/recover_refuses_own_logs`: the phrase was said to be of another key.

**Cause.** A key was recognized only by the small records.

**Fix.** It is tried on the mark of each log's end too, by the same test that [refuses a wrong
key](wrong_key_file_empties_logs.md). Nothing is written to the log.

**Cost.** None.

**Test.** `ownership::a_key_is_recognized_by_the_logs_alone`. Only the story was seen to fail without the fix.
