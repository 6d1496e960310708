# A restored home waited for someone who had never joined

**Found by** an independent test of restored homes and hubs.

**How it showed.** Two people shared a dossier, and a third had been given a role and never used it. After one's home was copied to a new disk, nothing that she wrote reached the other.

**Cause.** The listening wanted a second witness whenever the roster had a third name.

**An attempt, undone.** An invitee of the user's was not waited for if they had signed nothing, the laptop had never met them, and neither a hub nor a bundle could have brought them a copy. The story then held.
An independent test had that invitee join just after the backup, and hear of the other member's removal. The restored home served the man whom its own user had removed. That is worse than the wait, which one `sync --with` ends.

**Why it is open.** The restored disk and the caller's frames are the same in both stories. They differ only in what is on a third laptop, which is off. No rule can serve one caller and refuse the other.

**Test.** The story of this name, which is expected to fail, and `access/restored_home_excuses_the_invitee_who_holds_the_removal`, which holds.
