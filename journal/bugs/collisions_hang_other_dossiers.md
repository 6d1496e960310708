# One slow description hung every dossier

**How it showed.** `stops/collisions_hang_other_dossiers`: after Ann joined the lines of a transcript while Ben fixed a word, `export` hung,
and then so did `cat` on another dossier.

**Cause.** To find how far a side's sentence reached, the whole present sentence was read again for each of that side's sentences. Meanwhile
all dossiers shared one lock for plans and sixteen places for views.

**Fix.** Each cell is given its present sentence once, so the work is linear. Each dossier has its own lock and places, in `queues.rs`.

**Cost.** Sixteen views can run for each dossier, where there were sixteen in all. Requests for one version still do not share an answer.

**Test.** `a_sentence_of_many_joined_lines_is_described_in_linear_time` in the core's `hostile_notes.rs`, and
`a_dossier_whose_requests_all_hang_holds_up_no_other`. Only the story was seen to fail without the fix.

**Attack.** The cost fuzzer's corpus showed that listing examined each sentence up to three times, at 22 steps for each byte where 20 are allowed. It now does so once.
Nothing was tried against the queues.
