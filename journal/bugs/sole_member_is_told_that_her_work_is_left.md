# A sole member was told that her work was left at the hub

**How it showed.** `sync` said so, and the hub had none of it.

**Who found it.** An independent test of an earlier build.

**Cause.** No colleague was unreached, which was taken for success.

**Fix.** `sync` says that a hub keeps text only for colleagues, and that there are none.

**Cost.** None.

**Test.** The story `wrong/sole_member_is_told_that_her_work_is_left`.
