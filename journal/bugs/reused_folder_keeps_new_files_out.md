# A reused folder kept new files out

**How it showed.** Ann emptied an exported folder and exported another dossier there. Files with names that the first had used were left out of her import, or stopped it.

**Who found it.** An independent test of files and folders.

**Cause.** The folder's hidden record still listed the first dossier's files.

**Fix.** An export strikes from the record the files of other dossiers that are gone.

**Cost.** Such a file passes for a new one if it is put back later. One that `--force` overwrote stays listed, so a change to it is still refused.

**Test.** The story `wrong/reused_folder_keeps_new_files_out`.
