# People had no badge while someone waited

**How it showed.** An independent test of the editor, in `wrong/people_has_no_badge_while_someone_waits`.

**Cause.** The badge counted only alerts.

**Fix.** It counts requests to join too.

**Cost.** While a link is open, an admin's page asks the hubs every 30 s.

**Test.** The story.
