# A deleted clause came back unmarked if a colleague moved it by cutting it in several goes

**How it showed.** Ben deleted a clause. Ann, apart, pasted a copy elsewhere, and deleted the original in two halves. The copy stood unmarked. So did one that was pasted
together with a longer sentence that begins with a figure.

**Who found it.** An engineer who attacked [the fix for cuts that cannot be traced](clause_cut_long_after_its_copy.md).

**Cause.** Only deletions of up to 24 characters were joined into one cut, and half a clause is too unlike its copy. A copy that runs on into the next sentence is too unlike its source.

**Fix.** Deletions of up to 512 characters are one cut if they follow each other and touch. What may be a copy is also compared in the parts between its stops.

**Cost.** A save compares a few more sentences. A clause whose halves are cut with other edits in between, or whose copy is reworded or lengthened until under half of it is the old words,
is still taken for [new text](rewritten_sentence_undoes_a_deletion.md).

**Tests.** The last two in the core's `untraced.rs`.

**A tester's attack.** Five ways of copying and cutting a clause from the first script are marked, so it held. A copy that is then replaced in other words is not, as the page says.

**Since then.** Parts of a sentence that touch are now one cut even if other edits came between them. Test: `wrong/clause_cut_in_halves_around_another_edit_comes_back`.
