# One spoilt block took all of its author's later work with it

**How it showed.** `lost/one_bad_block_strands_later_work`: with the block of one comma spoilt, five later edits in another
document could not be read.

**Cause.** An edit's id depends on its author's edit before it, so the later blocks could not be applied, and nothing else could
read a block.

**Fix.** `pack/skim.rs` reads such blocks without ids, knowing operations by author and seq. A link into a lost insertion may or
may not have an offset, so it tries each guess until the pack comes out even. `pack/stranded.rs` replays the insertions and
deletions into passages. `excluded` lists them, the report of damage says how many operations they are, and `restore --all` signs
them into new documents. They are not put back in place: the places are guesses, and if the lost block ever returns they are
applied there after all.

**Cost.** Formatting and settings in those blocks, [other than exhibits](stranded_exhibit_is_lost_unmentioned.md), are not recovered, and the user moves passages into older documents by hand.
Only the command line and the API show them.

**Test.** `damage::work_that_follows_a_lost_block_can_be_read_and_restored`, and `stranded::` in the core's checks. What runs the program was seen to fail on 27b17ac.

**Attack.** A second engineer spoilt the author's own grant, and then the first block of all. The later text could be read both times, though only a member can restore it. But
`accept-loss` did not stick with the first block gone, and the dossier lost its name. Both are mended, as is a garbled heading:
`lost_files::work_that_follows_a_lost_first_block_can_be_read_after_the_loss_is_accepted`, seen to fail.
