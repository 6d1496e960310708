# A log of an earlier build was called damaged and emptied

**How it showed.** `lost/log_of_earlier_build_is_emptied`: one `list` replaced it by an empty one.

**Cause.** A log of which nothing decrypted was taken for one that had lost every block.

**Fix.** If nothing decrypts though some block passes its CRCs, the fault is in the key or the program. The log is refused in
plain words and left alone (`find_blocks` in `log/salvage.rs`). The earlier build kept a piece's length elsewhere, so the CRC is
tried at every length. Only a log with nothing intact is moved aside and begun again.

**Cost.** Such a dossier is listed as unreadable until the user moves the file away, and can then be fetched again.

**Test.** `ownership::a_log_of_an_earlier_build_is_refused_and_left_as_it_is`, on a log that 7795c06 wrote, and
`a_log_with_no_intact_piece_is_kept_aside_and_begun_again`. Only the story was seen to fail without the fix.
`another_dossiers_file_gives_no_block_and_is_set_aside` asserted the old behaviour, and became
`another_dossiers_file_gives_no_block_and_is_left_as_it_is`.

**Attack.** A second engineer had 27b17ac write homes with set-aside work, a notice, a passphrase, an exhibit, a damaged log, an accepted loss and an
unclean end, and a hub with parcels waiting. Each opened with nothing lost. One with a notice and an unclean end also did so on a full disk, and when killed at each
write, sync, rename and deletion. 27b17ac then refused each laptop's home and changed no byte. It does still start on a hub's home, whose format is not raised.
`old_formats::` gained the damaged home, the sealed one and the full disk. The replaced test is as strict: it still requires that no block is given, and that the file is whole.
