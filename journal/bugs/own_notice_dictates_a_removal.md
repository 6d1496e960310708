# An admin could dictate what her own removal kept

**How it showed.** In an attack on [the repetition of a stranded removal](repeated_removal_keeps_later_edits.md). Dee, an admin, sent word that she had revoked herself, keeping nothing, and withheld the operation.
Any removal of her then excluded all her work, and put out everyone whom she had invited. The preview showed that, but there was no other way to remove her.

**Cause.** A removal kept no more than any notice of one, though a person's own revocation is never final, and falls with their removal.

**Fix.** A notice by the person themselves binds nobody (`acts/repetition.rs`).

**Cost.** If someone has left and only word of that has come, to remove them keeps what they signed since, as the preview shows.

**Test.** `lost_disk::word_that_someone_has_revoked_herself_takes_nothing_from_her_removal`, which was seen to fail.

**Attack.** Another engineer had a puppet admin send such word for her, beside her own. The puppet's word binds, as his revocation would if it came whole, and as any sitting admin's can.
But it falls once he is removed, and her removal then kept her work and her guest (`nor_does_her_puppets_word_once_he_is_removed`). Nothing was found.
