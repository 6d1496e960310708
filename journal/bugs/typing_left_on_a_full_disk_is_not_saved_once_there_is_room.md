# Typing that a full disk refused was not tried again

**Found by** an independent test of the clients.

**How it showed.** Once its writer had gone to another document of the dossier, it waited for a reload.

**Cause.** In the dossier on screen, only certain events led to another try. Kept suggestions waited until their document was opened.

**Fix.** Both are also tried every three seconds. No socket is opened to a document that the peer does not list, since after many refusals a browser delays every socket.

**Cost.** None while nothing is kept.

**Test.** The story of this name.
