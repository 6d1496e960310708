# Lost word was awaited on a dead link

**Found by** reading, in search of ways in which a gate can stay shut.

**How it showed.** A hub was slow with word of a removal, and the link died meanwhile without a sign. A laptop with nothing to send had not noticed after 14 s, and could take 27.

**Cause.** A hub was pinged only after something had been sent to it, or after 25 s of quiet.

**Fix.** It is also pinged after 2 s of quiet while it owes a reply that has to do with a removal. In the story the next link is made after 4 s, and the question is put again.

**Cost.** A late hub gets a ping every two seconds from each laptop whose gate it keeps shut.

**Test.** The story of this name.
