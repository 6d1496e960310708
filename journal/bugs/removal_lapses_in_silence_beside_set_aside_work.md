# A removal lapsed in silence beside work that was set aside

**Found** by an independent test of 0.4.0. Cat removed Mal and imported 7 MB, and was herself removed. Mal was a member again, with no alert and no trace in `permissions`.

**Cause.** Cat's excluded work was set aside for its size, and her fallen revocation with it. Alerts and `confirm` read only what is loaded.

**Fix.** A fallen revocation of someone who is a member stays in the log, with its past. That stops at the allowance of its author, and at 1,024 acts, or a flood could keep itself loaded.

**Cost.** A removed admin can keep up to her allowance, 16 MiB, in memory. A revocation that is set aside already comes back only when that dossier is next divided. Her other fallen acts are still missing from the history, which is a known issue.

**Test.** The story `access/removal_lapses_in_silence_beside_set_aside_work`, and `set_aside::a_lapsed_removal_is_told_though_it_follows_much_excluded_work`.
