# `revoke --everywhere` fails for a gap, though every colleague has synced directly

**How it showed.** Ben's parcel expires while Ann is away. She then syncs directly with him, her only colleague, and both are done. Yet a removal everywhere of someone
who was never in that dossier fails, and tells her, its only admin, to ask an admin. It succeeded before the command looked for gaps.
An independent test of the fixes found it.

**Cause.** In tideline permissions/dismissal.rs, `require_all_news` heeds a gap, which only an answer at the hub can end.

**Not fixed.** The story is `stops/revoke_everywhere_fails_after_a_sync_with_every_colleague`.
