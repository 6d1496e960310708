# A restored home that has heard every colleague waits for a key that was replaced

**How it showed.** Since Ann's backup, Ben has replaced Cy's lost key. She restores it, and both her colleagues sync with her. She still sends them nothing, while `status` says
that she waits to hear from two colleagues. Before the removed were waited for, she sent her work.
An independent test of the fixes found it.

**Cause.** In tideline-sync listening.rs, `is_silenced` awaits the lost key, which will never speak, and the new one speaks only for Ben.

**Not fixed.** The story is `stops/restored_home_waits_for_a_replaced_key`.
