# A rival choice misquotes a figure that was kept

**Found by** an independent test of the clients. It is open.

**How it shows.** Ben makes 1400 into 1900 in a clause that Ann moves. Apart, she keeps it as it reads and he takes his wording. The next card says that she had 100.

**Cause.** Her wording lacks what his choice deleted, although she had not seen that choice.

**Test.** The story `wrong/rival_choice_misquotes_a_kept_figure`.
