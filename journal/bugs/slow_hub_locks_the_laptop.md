# One slow hub hung `sync`, and every command behind it

**How it showed.** The story of this name, and `a_hub_that_dawdles…`.

**Cause.** `sync` awaited every hub, holding the home.

**Fix.** Once one hub has settled, the others have five seconds, or as long again, and are then named as too slow. One that may hold a removal has the gate's 30 s.

**Cost.** A slow second hub may be left with part of the work.

**Test.** `a_hub_that_dawdles_does_not_hang_a_sync_with_another` in `testing/lab/tests/hub_abuse.rs`, which failed before.

**Attack.** With a sole slow hub and no peer running, a second engineer's `revoke` waited two minutes behind `sync`, and failed. `sync`, `join` and `requests` now give the home up to a waiting command after eight seconds, and begin again (`request_online`), which costs them the request that was under way. `a_sole_hub_that_dawdles…` shows it. [`approve` now does too](approval_keeps_the_home.md).
`fetch` and `follow` were later made to give way too, with no test of their own.

The story then failed on that fix, and showed an older fault. A `sync` that began when the slow hub might hold a removal waited the gate's 30 s for it, then as long again, and then for the gate once more. It now waits once, and `nor_does_one_that_has_raised_an_alarm` shows that. A third engineer read `request_online`, found nothing, and ran nothing.
