# A card erases what the mover wrote

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann moves a clause and adds "not" before a word that Ben changes meanwhile. *Use this* gives it his word and erases hers. In Chinese it undoes all her changes to the clause, in any sentence.

**Cause.** The merge replaces everything between two spaces that the source and the copy share.

**Test.** The story `lost/card_erases_what_the_mover_wrote`.
