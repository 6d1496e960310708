# Two fixes made saves wait longer

**Who found it.** The cost fuzzer's corpus.

**How it showed.** A folder's import held up saves for up to 52,163 steps, against a bound of 40,000. In some runs `vote-out` did so for 2,226,563, against 2,000,000.

**Cause.** The import copied the dossier to look for work that is set aside, even if there was none, and copied the recorder twice. The check of a removal's outcome judged the whole ledger again, though the plan already held the answer.

**Fix.** The import looks only if something is set aside, and copies the recorder only between parts. The check asks the plan's own roster first.

**Cost.** None.

**Test.** `cost_follows_bytes_and_no_view_holds_up_a_save`.
