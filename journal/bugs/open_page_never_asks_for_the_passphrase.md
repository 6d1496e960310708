# An open page never asked for the passphrase

**How it showed.** An independent test of the editor, in `stops/open_page_never_asks_for_the_passphrase`. A sealed peer restarted, and the page said only that it was not answering.

**Cause.** The editor looked for a sealed home only when it was loaded.

**Fix.** Each attempt to reconnect notices it, and a banner takes the passphrase. The page keeps its typing and its focus.

**Cost.** Another user who holds the port can now ask for the passphrase without waiting for a reload, which was the only way to unlock before.

**Test.** The story.
