# `replace-key --since` left the thief's text in place

**How it showed.** `access/replace_key_ignores_since`: it succeeded and excluded nothing, if a colleague had begun without `--since`.

**Cause.** Both shortcuts for joining a colleague's act returned before `since` was read. `vote-out --since` could likewise vote for the colleague's wider revocation, and `revoke --since` succeeded where the signer's seat could not reach back so far.

**Fix.** A colleague's revocation is joined only if it keeps no more than `since` allows (`View::removal_since`). Otherwise a narrower one is signed, and that is what the vote or charter backs. Any plan under which the named edit would still count is refused.

**Cost.** A junior admin's `revoke --since` of work from before her appointment is refused, where it used to remove the person and keep the work. She must run it again without.

**Test.** `consent::since_holds_though_a_colleague_has_begun_without_it`, `consent::since_is_refused_where_it_would_leave_the_work_in_place`.

**Attack.** A second engineer found that only the named edit was checked. With `--since` at one of the subject's grants, or at someone else's edit, a junior admin still succeeded and left the later work in place. Now all of the subject's later work must go, or nothing is signed (`View::excludes_all_since`). The test is `consent::since_is_refused_wherever_it_points_if_later_work_would_stay`.
