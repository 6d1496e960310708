# Each stream could have 32 MiB of notices waiting

**How it showed.** A second engineer read it in the code. An admin can appoint any number of members, and each can bring notices of his whose past never comes.

**Cause.** The limit was for each stream, with none for them all.

**Fix.** A dossier's streams share 40 MiB, and the stream with most loses its notices first. A notice that waits has no effect yet, and none that is held is dropped.

**Cost.** During such a flood, an honest past that is longer than any of the flood's is dropped too, and comes with the next catch-up. The limit is for each open dossier, and is not a part of the process's budget: charging it there would hang up on honest partners who bring a long history at once.

**Test.** `sync lane::many_streams_of_notices_with_no_past_share_one_limit_and_displace_no_removal`.

**Attack.** Nothing further was tried.
