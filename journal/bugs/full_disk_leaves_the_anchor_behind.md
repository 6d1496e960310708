# Older records went unnoticed if the removal had come to a full disk

**How it showed.** In an attack on [an earlier fix](inventories_are_set_back_unnoticed.md). Bob's disk was full when he heard of Eve's removal. Older notices and inventories were then put back, and he said nothing and did not listen first.

**Cause.** The notices and the inventories are overwritten where they lie, but the anchor was renewed only in a new file.

**Fix.** With no room for that, the witness and the anchor are overwritten too (`anchor.rs` in the store).

**Cost.** A crash between those two writes makes a sound copy look restored, so that it listens first and its votes wait.

**Test.** `kept_notices::older_records_are_noticed_though_the_notice_came_to_a_full_disk`, whose story was seen to fail.

**A tester's attack.** It held in 6 of 6. After a removal came to a full tmpfs, and a stop or a kill, older notices and inventories were put back, also with the anchor and the witnesses. It always said that it may be old, and in two controls did not.
