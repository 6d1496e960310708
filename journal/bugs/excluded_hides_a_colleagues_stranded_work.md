# `excluded` hid a colleague's stranded work

**How it showed.** The report of damage pointed to `excluded`, which listed nothing, though Ben's report was intact.

**Who found it.** An independent test of an earlier build.

**Cause.** Only the owner's stranded work is listed unasked, and nothing named anyone else.

**Fix.** `excluded` and `restore --all` name each such colleague, with the option that reaches their work.

**Cost.** None.

**Test.** The story `wrong/excluded_hides_a_colleagues_stranded_work`, and `damage::a_colleagues_stranded_work_is_named_and_is_restored_once_though_the_record_is_lost`.
