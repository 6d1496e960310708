# Now and then a new direct path was given up, and its connection with it

**How it showed.** With hundreds of connections made at once through hubs, about one in a hundred chose a direct path, gave it up exactly seven seconds later, and closed with "the direct path is gone".

**Cause.** A trace of one showed that the hole had been punched before the listener's iroh took up the call, which a busy machine put off by 5 ms. iroh learns only of the first path, and of those that open later. So the
listener went on answering through the hub, the dialler heard nothing on the direct path, and took that for a failed line.

**Fix.** What a colleague sends through a hub, handshakes aside, is held back until their call there has been taken up (`tideline-net/src/hubs/holding.rs`). And a connection is not closed for losing a direct path on which it was never answered (`fallback.rs`).

**Cost.** While a colleague's new call stalls, their older connection through that hub can be held up for two seconds. A caller whom the listener does not seek at that hub can still lose the race, and then stays on the hub until iroh next punches holes, which it does each minute.

**Test.** In `tideline-hub/tests/direct.rs`: `a_listener_who_is_slow_to_take_up_a_call_…` and `a_connection_outlives_a_direct_path_that_the_listener_never_took`. `none_of_many_connections_falls_silent_…` now excuses nothing.

**Attack.** A second engineer read it for what a hostile hub could do, and found that [it could hold up another hub](forged_call_holds_up_another_hub.md). That is fixed.
