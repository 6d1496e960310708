# A new key got the name that the thief chose

**Who found it.** An independent test of removals.

**How it showed.** A thief renamed Gus's key "Ann". `replace-key --since` excluded that, and signed "Ann" for the new key.

**Cause.** Names were read from before the revocation. So was the role, which a thief's puppet could lower.

**Fix.** Both are read from a copy in which the revocation is signed.

**Cost.** One more trial revocation in a preview.

**Test.** The story `wrong/replace_key_passes_on_the_thiefs_name`, and `stolen_keys::a_new_key_gets_the_role_and_name_from_before_the_theft`.
