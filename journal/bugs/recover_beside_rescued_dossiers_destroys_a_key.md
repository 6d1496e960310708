# `recover` beside rescued dossiers destroyed a key

**How it showed.** A new laptop had made a key. Its owner put a rescued `dossiers` folder in the home and ran `recover`, which wrote over that key in silence. `seal` destroyed a stray key likewise.

**Who found it.** An independent test of backups, keys and services.

**Cause.** A key was moved aside only if the phrase opened nothing in the home.

**Fix.** Before `seal` or `recover` writes a key, every file that holds another is moved to `replaced-key-N` with its records (`make_way`). A sealed one is known by the record that sealing writes.

**Cost.** If that record is damaged, `recover` keeps the home's own old sealed key there too, and says where.

**Test.** `a_key_beside_rescued_logs_is_kept_whether_or_not_it_is_sealed` and `sealing_keeps_a_stray_key` in the store's `keys.rs`.
