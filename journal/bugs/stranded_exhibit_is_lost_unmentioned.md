# One spoilt block lost every exhibit that its author attached afterwards

**How it showed.** Ann typed, attached a deed and typed again, and her disk then spoilt the first of those blocks. `restore --all` brought back the later text. The deed's
block and file were intact, but no command named it. A tester of the operator's commands found it.

**Cause.** The reading of [stranded blocks](one_bad_block_strands_later_work.md) passed over settings, and that of an exhibit holds the only key to its file.

**Fix.** `pack/stranded.rs` also gives each exhibit as those blocks last name it, unless they delete it. `excluded` lists those that the dossier does not know, and `restore --all` signs them again,
as it does [an excluded exhibit](excluded_exhibit_cannot_be_got_back.md).

**Cost.** The API's `StrandedKind` has one more value. An exhibit whose own block is the spoilt one is still lost with its key, and so is one in a block of which no guess makes sense.

**Test.** `exhibits::an_exhibit_that_follows_a_lost_block_is_named_and_can_be_restored`, which failed before the fix.

**A tester's attack.** A tester reran the first script, and then restored a stranded replacement twice, after the loss had been accepted. It came back once and whole, so the fix held.
