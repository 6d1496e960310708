# `recover` was silent about the lost laptop

**How it showed.** An independent test of stolen laptops, in `wrong/recover_is_silent_about_the_lost_laptop`. Ben recovered his key on a new laptop, and the lost one wrote on as him.

**Cause.** `recover` reported only what it did to this home.

**Fix.** In a home with no dossiers it says that the old laptop may still act, and names `replace-key`. The guide says how dossiers come back.

**Cost.** None.

**Test.** The story.
