# A spoilt block takes a correction of a colleague's text

**Found by** an independent test of the operator's tools.

**How it shows.** Ben writes "Pets are not allowed", and Ann deletes the "not". His laptop is lost, and the block of his earlier comma is spoilt on her disk. That strands both edits. Hers is intact, but `excluded` shows it under neither name, and restoring both people's work brings the "not" back.

**Cause.** core pack/stranded.rs, `Sheet::apply`, reads one author at a time. Her sheet has none of his letters to delete, and his passes over her deletion.

**Fix.** A sheet keeps colleagues' stranded letters too. What its author deleted, struck out or unstruck among them is listed and quoted under her name, as it is for older words. It is not applied to his text, since nothing stranded has been judged, and she might have been removed.

**Cost.** Four bytes for each stranded character while it is read. Other formats on a colleague's stranded words are still not restored.

**Test.** The story `lost/spoilt_block_takes_a_correction_of_a_colleagues_text`.
