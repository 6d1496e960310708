# A barred admin restored someone by removing their remover

**How it showed.** In an attack on [lost votes](lost_vote_forgets_a_removal.md). Cat had removed Eve. Bob's disk lost word of Sam's removal, and Bob accepted the loss, so Sam stayed barred. Sam then backdated a removal of Cat.
That stood on Bob's copy, Eve's removal fell, and she read what Bob wrote.

**Cause.** A bar covered those whom a barred admin lets in by a grant, and not those whom his revocation lets back.

**Fix.** Once a loss is accepted, a member is barred if a revocation of them has fallen because a barred admin revoked its author, or someone by whom its author was appointed (`bars.rs`).

**Cost.** The copy cannot tell which of that admin's revocations his lost removal kept, so it may bar someone who was rightly restored. That lasts until the removal is back or repeated, they are given their role again, or `accept-loss --readmit`.

**Test.** `kept_notices::a_barred_admin_cannot_restore_someone_by_removing_their_remover`, which was seen to fail.

**A tester's attack.** It broke. The barred admin endorses her counter-removal instead of signing his own, and she reads new text (5 of 5). Her guest, and accepting the loss afterwards, held.
