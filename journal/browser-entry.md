# Letting a browser in

`tideline up` started the browser with the API's permanent token in its address. Any user of the machine can read any process's
arguments, and a script that did so could use the token on the next run.

| Option | Why not, or why |
|---|---|
| A new token for each run | It is still there to be read, and an open editor would no longer outlive a restart |
| A one-time code in the address | Whoever watches for new processes can spend it before a browser has started |
| Ask the system who owns the other end of the connection | Different on each system, and no help through a forwarded port |
| **The path of a page that only its owner can read** | The path is of no use to anyone else |

The page leads on to the editor with a one-time code, so the browser's history holds only a code that is spent. A browser in a
sandbox may be unable to read the home, so the terminal also prints a code to type. It is kept out of the printed address, because
a click on that starts a process with the address as its argument.

While the peer is stopped another user can listen on its port, so [a token now lasts for one run](bugs/taken_port_gives_away_the_token.md).
Closing that takes a peer that proves itself to the page, and a bookmark would still load the other user's page.
