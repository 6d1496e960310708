# A spoilt first block left no way to restore

**How it showed.** With the founding of an unsynced dossier lost, `excluded` offered its text and an exhibit, but every command refused to give them back.

**Who found it.** An independent test of the operator's tools.

**Cause.** Nothing can be signed in a dossier that has no founding.

**Fix.** Once the loss is accepted, `restore --all` makes a dossier of the user's alone, and puts the work and the files there.

**Cost.** Members, trustees and hubs must be chosen again.

**Test.** The story `lost/spoilt_first_block_leaves_no_way_to_restore`.
