# The service gave up before the keychain was there

**How it showed.** Started two seconds before the keychain, `up` exited at once and used up its restarts.

**Who found it.** An independent test of backups, keys and services.

**Cause.** The keychain's absence was an error, and its library looks only once in a process.

**Fix.** An `up` that nobody watches says so, and starts itself afresh every five seconds. A keychain that refuses is still an error, or its prompt would keep coming back.

**Cost.** With no keychain at all, it logs a warning every five seconds.

**Test.** The story `stops/service_gives_up_before_the_keychain_is_there`.
