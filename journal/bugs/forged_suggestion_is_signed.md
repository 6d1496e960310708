# A suggestion that another page had stored was signed

**Found by** reading, as a lead of an earlier test.

**How it showed.** [A page from whoever had the port](page_from_a_taken_port_gets_in.md) changed a figure in a suggestion that waited in the browser. The editor then had the peer sign it as the owner's.

**Cause.** Such entries are encrypted, though the lead said otherwise. But a bare one is still read, for the sake of earlier releases. Waiting edits have a signature besides, and suggestions had none.

**Fix.** Only an entry that decrypts is sent, since the cipher authenticates it with its name. A bare one is shown as unsaved typing.

**Cost.** A suggestion that an earlier release kept bare must be made again.

**Test.** "so is a suggestion that his page has altered", in `squatter.test.ts`.
