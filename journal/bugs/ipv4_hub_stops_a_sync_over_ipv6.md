# A hub on IPv4 loopback stopped a sync over IPv6

**Who found it.** An independent test of the fixes to access.

**How it showed.** With no peer running, `sync --with` and `join` at `[::1]` failed if any dossier had a hub at 127.0.0.1.

**Cause.** Commands had begun to reach for the hubs too. Since every address was on loopback, they bound 127.0.0.1, which reaches only its own family.

**Fix.** Addresses of both families take the unspecified address, which binds both.

**Cost.** Such a command listens on every interface.

**Test.** The story `stops/ipv4_hub_stops_a_sync_over_ipv6`.
