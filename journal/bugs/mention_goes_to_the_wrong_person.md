# A mention of Dr. Wu also reached Dr. Lee

**How it showed.** Both were told "mentioned you".

**Who found it.** An independent test of the editor.

**Cause.** Only the letters before a name's first stop or space were compared.

**Fix.** A mention reaches the members whose names it fits furthest (`editor/mentions.rs`, which has a test).

**Cost.** None.

**Test.** The story of this name.
