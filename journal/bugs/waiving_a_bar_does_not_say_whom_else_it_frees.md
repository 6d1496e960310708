# A waiver did not say whom else it freed

**How it showed.** A review of the known issues, in `wrong/waiving_a_bar_does_not_say_whom_else_it_frees`. Waiving Mal's bar let his puppet read, unnamed.

**Cause.** A waiver reported nothing.

**Fix.** The alert that offers it names the appointees. Its result lists everyone who was barred before it and is not afterwards.

**Cost.** None.

**Test.** `moving_bars::a_waiver_names_everyone_else_whom_it_frees`.
