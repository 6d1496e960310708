# A yes to a removal holds up saves

**How it showed.** The cost fuzzer had left out `POST /sign`, by which the editor and the terminal act on a preview. Once it was asked, the removal of an admin
who had signed thousands of revocations held up saves for 2.3 million steps, or 212 ms, where `POST /revoke` took 20 ms. That grew with his history.

**Cause.** To report what had arrived while the prompt was open, the whole preview was worked out again in the job that signs, on the dossier's own thread.

**Fix.** That job only checks that nobody else has changed the act's effect, and signs. The report is made afterwards, on the copy from just before the act and on another thread.
If it cannot be made, the answer says so and is still a success, since the act has been signed.

**Cost.** The operations are rehearsed once more, and the answer waits its turn behind other long requests. The removal itself does not.

**Test.** `cost_follows_bytes_and_no_view_holds_up_a_save` in the cost fuzzer's `corpus.rs`, which now asks `/sign` of every entry.

**Attack.** A second engineer asked `/sign` of every entry of the corpus, each on a fresh home. Before the fix that entry failed, and with it none does. A yes after which the subject has signed more was not measured.
