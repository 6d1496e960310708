# A rival choice deletes a clause that was kept

**Found by** an independent test of the clients. It is open.

**How it shows.** Ben deletes a clause, or a word of it, while Ann moves it. Apart, she keeps it as it reads and he takes his own wording. After they sync it is gone, and neither is asked again.

**Cause.** Any choice that stands answers for the change, and two such choices are not compared. Keeping edits nothing, so the deletion crosses no edit. Keeping [yields on purpose](two_choices_delete_the_clause.md), with or without a move, but the guide says that both are asked again, and here the whole clause goes.

**Test.** The story `lost/rival_choice_deletes_a_kept_clause`.
