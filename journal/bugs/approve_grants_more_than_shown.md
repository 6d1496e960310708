# `approve` granted more than it showed

**How it showed.** `access/approve_grants_more_than_shown`: an admin said yes to a reader, and the key became an admin.

**Cause.** The approval named only the key, and took the first invitation with which that key had asked, even after the question.

**Fix.** An approval carries the request as it was shown: role, name and caution. Without one, a key that waits with several links is refused. A terminal asks about each in turn.

**Cost.** A script cannot approve a key that waits with two links.

**Test.** `consent::approving_grants_the_role_that_was_shown_and_never_guesses_between_links`.

**Attack.** A second engineer read the fix and found no fault, but tried nothing new.
