# A page that was loaded from whoever had the port could act as the owner

**How it showed.** It was left over from [the token](taken_port_gives_away_the_token.md). Such a page has the editor's address, so it could use the stored secret or token, be given a code, alter kept typing, or leave a script in the cache or a service worker behind.

**Cause.** All that let a page in was in the browser's storage.

**Fix.** The peer writes a stamp for this run into the page, if a browser loads it as a window and the connection is the owner's own (`stamp.rs`, `socket_owner.rs`). A stored key, a code and a passphrase count only with it. The token and the secret stay in the page's memory, so an open page still saves across a restart. No other page can reach into the editor, its scripts are pinned by their hashes, and it sends nothing while a service worker controls it. Kept typing is signed with the secret, and is only shown if the signature is wrong.

A new address for each run was the other way. It would lose bookmarks, and the typing that is kept under the old address.

**What remains.** His page can still read or delete unsaved typing, and ask for the passphrase: see below. A browser checks no hash of a worker, so those that read exhibits are started only once the peer has proved itself, and from an address that no cache can hold ("nor is one given an exhibit to read").

**Cost.** Three more requests on loopback at each load, and a small library for hashing. A page that asks for a code or a passphrase must be reloaded after a restart. Another user's browser cannot be let in, unless that is root's or is given the token. Typing that an earlier release kept is shown, and not saved.

**Test.** `web/tests/squatter.test.ts`, whose tests all failed before the fix. A program that ran as another user was given no stamp, and its good code was refused.

**Attack.** Another engineer asked for the page as the owner, as root, from a sandbox with a user namespace, as another user, and from outside the system. The last [was locked out](owner_outside_the_system_is_locked_out.md), and another user was told to reload without end. A system with no table of sockets lets the owner in, by its unit test. No real ssh, macOS or other browser was tried. A third found that [his page could still read the stamp](his_page_keeps_a_hold_on_the_editor.md), even in Chromium, and closed [the gap on other systems](another_user_is_unknown_off_linux.md).

**Deleting and asking cannot be prevented.** The browser gives his page the address, and so the storage, of ours, and it can draw whatever ours can. No code of ours runs then. A name that he cannot have
would need a certificate that the browser trusts, or a port that the system keeps for one user.

**An attempt on the reading, undone.** Kept typing was encrypted with AES-GCM, under a key from the secret that only a page which is let in holds. The browser's disk then showed no words.
But the secret is a record of the home. With a home put back from a backup older than the browser's first visit, the typing could not be read by its owner either, and nothing showed that there had been any,
where now it is shown as unsaved. Typing that his page had altered vanished likewise. That trades a leak to a hostile user of the same computer for a loss in an ordinary fault.
A key from the home's identity might outlast such a backup, and was not tried. Windows also tell each other of their typing on a channel that his page could join, which the attempt left in the clear.

**Fix of the reading.** Kept typing, the windows' channel and drafts of comments are encrypted with XChaCha20-Poly1305, under a key from the identity that only a page which is
let in holds. That key outlasts any backup and `recover`. The cipher is a library's rather than the browser's, whose calls are asynchronous: a closing page may not get another turn.
Bare entries are still read, and are then encrypted. One that does not decrypt is left alone, and the first page says that it is there. He can still delete it, and see how long it is.
