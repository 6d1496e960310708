# Excluded work and its export showed struck words as live

**Found by** an independent test of the clients.

**How it showed.** Ben wrote "shall not sublet" with the "not" struck out, and was removed. His card and his exported file both had it as live.

**Cause.** Both gave characters alone.

**Fix.** A passage says which parts of its text would be struck if it were restored (`struck`), and the card draws them so. The file has them as "[Struck out: not]", in work that counts too.

**Cost.** The list reads the formats of each document that it quotes. The text around a passage, and `tideline excluded` without `--json`, are still plain.

**Test.** The story `wrong/excluded_work_and_its_export_revive_struck_words`, which failed before.
