# *Export my work* left out comments

**Who found it.** An independent test of excluded work.

**How it showed.** A removed editor's file lacked his comments that count, and his excluded ones too if a thousand formats came before them.

**Cause.** It read only the list of excluded work, in which formats took the places of comments.

**Fix.** It has all his comments and replies. Formats are listed last, and the file says how many things are not listed.

**Cost.** None known.

**Test.** The stories `wrong/export_my_work_omits_comments` and `wrong/export_my_work_stops_in_silence`.
