# A barred person read through a colleague

**How it showed.** `access/barred_person_reads_through_colleague`: a copy that had lost a removal gave its new text to a colleague, who passed it on.

**Cause.** The bar held only at the damaged peer, which had no revocation to send ahead of the text.

**Fix.** While a removal is missing, `Replica::sendable` is what had survived when the loss was found, and no stream, mailbox or bundle goes beyond it. What was written after a lost revocation is stranded with it, so none of that is new. After a lost notice nothing is sent at all. Sending nothing in every case would have kept two damaged copies from mending each other.

The remedy leaked too. Someone who is removed may read the past of their removal, and one that was signed again had the new text in its past. While anyone is barred, permission operations now link no edit beyond what had survived (`Dossier::set_horizon`). Text on which a kept edit builds is still reached.

**Cost.** Its owner's work stays on that computer, and out of its bundles, until the removal is back or repeated or the loss is accepted. `sync` fails on both sides, and says why.

**Test.** `damage::a_lost_revocation_is_reported_and_its_subject_is_sent_nothing_new` and `disks::an_admin_whose_removal_was_lost_cannot_read_through_a_puppet`, which used to assert the leak; `soundness::a_copy_that_lacks_a_removal_puts_nothing_new_in_a_bundle`; `disks::two_copies_that_each_lack_a_removal_mend_each_other`. Those of the command line's suite were seen to fail on the earlier program.

**Attack.** A second engineer tried the other ways out. The hub held (`soundness::a_copy_that_lacks_a_removal_leaves_its_new_work_at_a_hub_only_with_that_removal`). The editor's evidence file did not, and is now refused for a version with anything new (`…exports_nothing_new_as_evidence`). A copy that was restored as well put nothing at all in a bundle, and now puts in its old work (`restored::a_restored_copy_that_also_lacks_a_removal…`). A bundle still lacks the new work, since any colleague could read it and pass that on; every command now says that it is no backup of it, and `export` gives the text.

The two older tests were checked. Each still asserts all that it did, except that new work reaches a colleague one step later, and each now also asserts that it does not before.

The simulator demanded that such work arrive within ten seconds, which is the leak itself, so that check had to be replaced. The first replacement gave ten more seconds to any day with a lost removal, which could hide any other stall. Now (`story/withholding.rs`) the first ten seconds must deliver everything but what is withheld; the simulator itself must have seen that laptop lose a permission operation which it still lacks; and no colleague may hold the removal. Only then is the loss accepted, after which everything must arrive in ten seconds, as after any other step that an alert asks for. No seed, limit or workload changed.

**Since then** a removal is [kept with its proof](../proofs.md), and all this applies only once both copies of that are lost too.
