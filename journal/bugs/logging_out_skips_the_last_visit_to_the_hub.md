# Logging out skipped the last visit to the hub

**How it showed.** Closing the terminal killed the peer, and a colleague collected none of the report that had just been saved.

**Who found it.** An independent test of backups, keys and services.

**Cause.** SIGHUP was not handled.

**Fix.** It stops the peer in order, as SIGTERM does, and a second signal does not cut that short. A log line that cannot be written is dropped.

**Cost.** None.

**Test.** The story `stops/logging_out_skips_the_last_visit_to_the_hub`.
