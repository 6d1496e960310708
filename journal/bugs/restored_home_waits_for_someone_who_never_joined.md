# A restored home waited for someone who had never joined

**Found by** an independent test of restored homes and hubs.

**How it showed.** Two people shared a dossier, and a third had been given a role and never used it. After one's home was copied to a new disk, nothing that she wrote reached the other.

**Cause.** The listening wanted a second witness whenever the roster had a third name.

**Fix.** An invitee of the user's is not waited for if they have signed nothing, the laptop has no address for them and has one for everyone else, no hub is listed, and it has written no bundle. They are then no better a witness than someone invited since the backup.

**Cost.** If that invitee joined after the backup and alone holds the colleague's removal, the colleague is served. Bundles that an earlier release wrote are not on record.

**Test.** `restored::an_invitee_who_never_joined_is_waited_for_only_if_a_bundle_may_have_reached_them`.

A third member who has joined and is merely away is still waited for. The restored disk and the caller's frames are then the same, byte for byte, whether or not the caller's removal is on the absent laptop. No rule can serve one and refuse the other.
