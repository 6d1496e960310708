# A stranger's failed ticket installed his hub

**How it showed.** `access/failed_ticket_installs_a_strangers_hub`: after a failed `join` and a restart, the laptop still called at the stranger's hub to look for a colleague.

**Cause.** The hub and the addresses that a ticket gave for each key went into the address book before anything was checked.

**Fix.** They are used only while the ticket is. Afterwards the book keeps the address at which a peer proved its key, and the hub of the one peer that synced the dossier. That peer's own signed choice of hub replaces the ticket's, whenever it comes.

**Cost.** A newcomer no longer remembers where the ticket's other members were, and learns that from the first one.

**Test.** `strange_tickets::a_ticket_that_fails_leaves_nothing_behind`, `strange_tickets::a_ticket_that_works_chooses_no_hub_for_somebody_else`. Only the story was seen to fail without the fix.

**Attack.** A second engineer had a member join with a removed editor's ticket for their real dossier, which named his own hub. The `join` was run to its end, and killed at several moments. After a restart the laptop never called at that hub. By reading: while such a `join` runs, a hub that the ticket lists is left the dossier, sealed for its members, and so learns their keys.
