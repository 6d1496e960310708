# An excluded exhibit that was set aside was not found

**How it showed.** An engineer who read the fix for [excluded exhibits](excluded_exhibit_cannot_be_got_back.md) found it. If its author had left so much that it was set aside, `excluded` listed the exhibit,
but `fetch` and `--destroy-for-ever` did not know its id. Destroying it by name took its namesake on the list instead.

**Cause.** Exhibits were looked for only in what is loaded.

**Fix.** What is set aside is read too, when nothing else fits, and before anything is destroyed by name.

**Cost.** Those requests can then take a second or two.

**Test.** `an_excluded_exhibit_that_is_set_aside_is_still_found`.
