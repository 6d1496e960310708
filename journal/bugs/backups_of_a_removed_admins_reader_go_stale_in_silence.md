# The backups of a removed admin's reader go stale in silence

**How it showed.** An always-on reader lost its place because the admin who let it in was removed. `status` said that its copy stops here, yet its bundles claimed the whole history and passed `verify`.

**Who found it.** An independent test of the operator's tools.

**Cause.** A bundle is labelled `stopped` only if the roster has a standing for its maker. Someone whose only grant has fallen has none, like an outsider who has read a backup.

**Fix.** None yet.

**Test.** The story `wrong/backups_of_a_removed_admins_reader_go_stale_in_silence`.
