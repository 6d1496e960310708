# A hub died without a word on a hangup

**How it showed.** SIGHUP ended a hub at once, with no output.

**Who found it.** An independent test of backups, keys and services.

**Cause.** Only SIGTERM and SIGINT were handled, and neither was logged.

**Fix.** All three stop it in order, and it names the signal. Under `nohup` a hangup is still ignored.

**Cost.** None.

**Test.** The story `stops/hub_dies_without_a_word_on_a_hangup`.
