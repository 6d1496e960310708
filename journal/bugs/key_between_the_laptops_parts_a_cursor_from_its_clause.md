# A key between the laptops parts a cursor from its clause (open)

**Found by** an independent test of the clients.

**How it shows.** A clause is moved before a colleague's last key has reached the mover's laptop. That key and his cursor stay behind, and he types on in another clause. The moved clause is marked, and its card offers his whole wording.

**Cause.** The cut arrives in two parts, around the key, and `cutAround` in `following.ts` wants one.

**What was tried.** His page took the cursor to the paste, deleted the key and typed it there. The text was then right at once. But both clauses were marked, and the card offered his wording as it was before he typed on,
so that choosing it turned "£250,000 for each claim" into "£250". Two tests of a cut and a later paste failed too. It was undone. A cure must settle the collision in the same edit, which only the peer can do.

**Test.** The story of this name is expected to fail.
