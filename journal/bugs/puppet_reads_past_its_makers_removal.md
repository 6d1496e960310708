# A removed admin's puppet read what he could not

**How it showed.** The story `access/puppet_reads_past_its_makers_removal`.

**Cause.** A key that was known only by its chain of grants read what its nearest grantor with a standing might. If its maker's own grant had
fallen, that was whoever appointed him, who was removed later.

**Fix.** A key with no grant that stands is sent no text, only the permission operations that say why. It shares its fix with
[the fallen revocation](fallen_revocation_widens_reading.md).

**Cost.** An honest invitee whose grant fell, and who lacks part of the past of the removal behind that, has it only as a notice.

**Test.** `fallen::a_key_that_a_removed_admin_names_is_sent_no_text`. Only the story was seen to fail before the fix.

**Attack.** A second engineer read the fix, and ran [a wider random test](longer_fork.md), which found no leak.
