# A moved row put a colleague's digits in another price

**Who found it.** An independent test of moved clauses.

**How it showed.** A row was moved while a colleague changed it. Another row's price read 15350, and the warning of an export did not list that row.

**Cause.** His digits stay at the old place until someone chooses, and warnings quoted only the moved line.

**Fix.** They also quote each line in which words are left behind.

**Cost.** The digits still stand in the other row, marked, until the choice. Only a move that keeps its characters would cure that.

**Test.** The story `wrong/moved_row_puts_a_colleagues_digits_in_another_price`.
