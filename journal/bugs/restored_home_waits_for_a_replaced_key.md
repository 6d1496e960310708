# A restored home that has heard every colleague waits for a key that was replaced

**How it showed.** Since Ann's backup, Ben has replaced Cy's lost key. She restores it, and both her colleagues sync with her. She still sends them nothing, while `status` says
that she waits to hear from two colleagues. Before the removed were waited for, she sent her work.
An independent test of the fixes found it.

**Cause.** In tideline-sync listening.rs, `is_silenced` awaits the lost key, which will never speak, and the new one speaks only for Ben.

**Why it is open.** A removed admin who "replaces" the only witness by a key of his own sends [the very same bytes](../restored-homes.md#what-no-rule-can-tell-apart).
So the home waits. `status` now names whom it has yet to hear, and one `sync --with` ends the wait.

**Test.** The story `stops/restored_home_waits_for_a_replaced_key`, which is expected to fail.
