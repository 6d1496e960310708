# A home that had been served at any free port refused to start without one

**How it showed.** In an attack on [the lost record](editor_moves_when_its_record_is_lost.md). After `up --api 127.0.0.1:0` and one visit by a browser, a plain `up` said that the record of the address could not be read.

**Cause.** Port 0 was never recorded, and the lack of a record had come to mean its loss.

**Fix.** Port 0 is recorded in place of nothing, and means that any address will do.

**Cost.** None.

**Test.** `a_home_whose_editor_was_only_ever_at_any_free_port_starts_without_one`. The same steps failed by hand before the fix.

**Attack.** Homes of this build and of three earlier ones were started in turn at port 0, at a fixed port and with none, with a browser let in each time. All start, but for one that `5d596bdb` or `f388a7ea` served only at port 0. That is [fixed too](earlier_home_at_any_port_refuses_to_start.md).
