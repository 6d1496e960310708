# Two failing seeds

Seed 3356 of the simulator failed in version 2, and so did 703897449 with `--charters`. Each was traced on that version, by printing what the
laptop lacked or held and who else held it. In both the checker asked for something that nobody had promised.

**3356: "eve has not converged".** Mal, an admin, revokes everyone. His revocation of Eve spreads only as a notice, and its content leaves with him.
Ann and Dee alone hold his revocation of Fay. Their applied roster still lists Eve, so the checker counted all that they hold as within her reach.
But by the notice she is removed, and they rightly send her nothing. The checker went by one roster and the peers by another, which is the
same confusion as caused the takeovers. What is within a member's reach is now decided by who is served.

**703897449: "fay keeps 280 of the outcast's forks".** Fay was never invited, so no member ever tells her anything. The outcast hands her half a
copy, in which he is still an admin, and then two floods of 140 forks. The checker allowed 128 for each laptop that had taken him for a member,
on the belief, stated in its comment, that a member's flood is smaller than that. No member held more than 103. A laptop that cannot know of a
removal can only be held to the bound for a member.

My guess for the second was the known defect that half a first copy takes a removed person for a member. That is how it begins, but
that defect is about a newcomer who then serves them, and Fay has nothing to serve but what he gave her.
