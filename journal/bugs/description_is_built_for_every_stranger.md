# Another user could hold up saves by asking for the API's description

**How it showed.** In an attack on [the lobby](idle_api_connections_stop_the_peer.md). Beside a flood of requests for `/openapi.json`, a keystroke took 4 s to be saved and a command 5 s.

**Cause.** It needs no token, and was built anew for each request on the threads that serve all others.

**Fix.** It is built once. In the same flood typing is not delayed, and a command waits 1.4 s at most for its turn in the lobby.

**Cost.** A peer that has been asked for it keeps the text.

**Test.** `the_description_is_worked_out_once_however_often_it_is_asked_for`. Only the flood was seen to fail before the fix.

**Attack.** Another engineer flooded this and three other routes that need no token, from 40 connections. No save on an open connection took over 0.05 s.
