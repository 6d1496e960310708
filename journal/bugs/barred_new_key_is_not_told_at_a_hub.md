# A barred new key that syncs by a hub is never told

**How it showed.** Dee's laptop is stolen. Ann removes its key while Ben replaces it, so the new key is barred. Dee's new laptop gets no new text from the hub, but each
`sync` says that it has collected what was waiting, and `status` has no warning. Before that bar, she got the text.
An independent test of the fixes found it.

**Cause.** In tideline-mailbox posting.rs, the barred are left only what an outsider is owed, which does not show a new key the removal of its old one.

**Not fixed.** The story is `wrong/barred_new_key_is_not_told_at_a_hub`.
