# The history of names differed after a restart

**How it showed.** `the_changes_of_names_are_the_same_after_a_restart`: a name that an editor gave before becoming an admin was listed only
after a restart.

**Cause.** The index kept a setting if its author had an admin's seat at the time of indexing, and a dossier that is loaded has all its
seats already.

**Fix.** The index goes by the seats that arrived before the setting. The list goes by whether the setting took effect or its author had
claimed an admin's seat, neither of which depends on arrival.

**Cost.** None.

**Test.** That test, in the core's `hostile_notes.rs`. It failed before the fix.

**Attack.** A second engineer had three peers hear the name and the appointment in different orders, with a second name given after the appointment, and restarted each. All six lists agreed:
`the_changes_of_names_are_the_same_whether_a_name_or_its_authors_appointment_came_first`.
