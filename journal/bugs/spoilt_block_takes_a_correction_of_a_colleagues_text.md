# A spoilt block takes a correction of a colleague's text

**Found by** an independent test of the operator's tools.

**How it shows.** Ben writes "Pets are not allowed", and Ann deletes the "not". His laptop is lost, and the block of his earlier comma is spoilt on her disk. That strands both edits. Hers is intact, but `excluded` shows it under neither name, and restoring both people's work brings the "not" back.

**Cause.** core pack/stranded.rs, `Sheet::apply`, reads one author at a time. Her sheet has none of his letters to delete, and his passes over her deletion.

**Open.** The story `lost/spoilt_block_takes_a_correction_of_a_colleagues_text` is expected to fail.
