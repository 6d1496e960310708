# A reader's new key became an admin

**Who found it.** An independent test of removals.

**How it showed.** A demotion beat a concurrent promotion. After `revoke`, `replace-key` gave the role of that promotion.

**Cause.** It took the last seat to arrive.

**Fix.** It takes the seats that the fewest revocations close, and among them prefers those that the removers had seen (`last_role`).

**Cost.** None.

**Test.** The story `access/replace_key_gives_a_role_that_was_never_held`.
