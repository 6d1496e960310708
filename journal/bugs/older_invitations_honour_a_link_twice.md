# An older record of invitations honoured a link twice

**How it showed.** `invitations.record` alone was put back from before an approval. The link that had let one person in then let in another, with no caution.

**Cause.** The anchor shows whether the witness is a copy, and said nothing of the record that it guards.

**Fix.** The record has a serial number, and the witness keeps the latest. A record that is behind it voids its open links, as a restored home does.

**Cost.** Four bytes in each.

**Test.** `invitations::an_older_record_of_invitations_that_is_put_back_alone_voids_its_links`.

**Attack.** A second engineer upgraded homes of both earlier versions, whose records have no serial number. A request by an open link still arrived. A record that was deleted, and then put back from before an approval, let nobody in twice, and fresh links worked after each step.
