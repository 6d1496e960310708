# A copy of a restored home takes the other key

**How it showed.** Ann has handed out her key, and has no dossier yet. She restores her backup over a new laptop's sealed first start, and is herself again. That home is
later copied, file by file in order of name, as rsync does. The copy is sealed, and holds the first start's key. It was Ann's before ages were compared.
An independent test of the fixes found it.

**Cause.** In tideline-store key.rs, `own_seed` leaves both keys in place and chooses by their files' change times, which any copy or `chown` sets afresh.

**Not fixed.** The story is `wrong/copy_of_a_restored_home_takes_the_other_key`.
