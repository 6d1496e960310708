# A returned file's comments are taken for an old one

**Found by** an independent tester of the clients.

**How it showed.** The other side writes "Not agreed." on the rent, and the rent is changed. In the next round they write the same on two other clauses. Neither comes in, and the notice says "Here already: 2 more".

**Cause.** `Markup::plan` in `editor/markup.rs` knows a thread by its words and its place. `is_here` is true of any place if either end of the old thread is not in the exported draft. Authors and times are not compared.

**Fix.** A comment is known only if the export recorded that it went out on those words, or an import has brought it there since, under the same name. Each stands for one of the file's at most. The same goes for replies.

**Cost.** None.

**Test.** The story `lost/returned_comments_are_taken_for_an_old_one`.
