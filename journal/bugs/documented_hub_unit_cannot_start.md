# The documented units could not start

**How it showed.** The hub's unit ran a path where no package puts the program, and the notes named the wrong key to back up. The peer's unit did not find the Debian package's program either.

**Who found it.** An independent test of backups, keys and services.

**Cause.** The notes were never tried on a package.

**Fix.** Both units search for the program, and the notes name the unit's key. Neither has been run under a real systemd.

**Cost.** None.

**Test.** The story `stops/documented_hub_unit_cannot_start`.
