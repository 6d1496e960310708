# A peer waited for ever after `recover`

**How it showed.** A peer that awaited a forgotten passphrase went on waiting after `recover` had unsealed the home.

**Who found it.** An independent test of backups, keys and services.

**Cause.** It waited only for a passphrase that fitted.

**Fix.** It also starts once the home is no longer sealed.

**Cost.** None.

**Test.** The story `stops/peer_waits_for_ever_after_recover`.
