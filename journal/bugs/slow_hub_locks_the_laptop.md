# One slow hub hung `sync`, and every command behind it

**How it showed.** The story of this name, and `a_hub_that_dawdles…`.

**Cause.** `sync` awaited every hub, holding the home.

**Fix.** Once one hub has settled, the others have five seconds, or as long again, and are then named as too slow. One that may hold a removal has the gate's 30 s. With no peer running, a sole slow hub still keeps other commands waiting.

**Cost.** A slow second hub may be left with part of the work.

**Test.** `a_hub_that_dawdles_does_not_hang_a_sync_with_another` in `testing/lab/tests/hub_abuse.rs`, which failed before.
