# An import copied another dossier's documents

**How it showed.** Ann exported two dossiers to one folder and imported it into the first. The second's documents reached the first's members.

**Who found it.** An independent test of the clients.

**Cause.** Files that the record listed for another dossier passed for new ones.

**Fix.** They are left out, by name. The import is refused if a changed file is listed for both, or if the other dossier is not here, since its entries can then not be read.

**Cost.** Such a mixed folder can be imported only by a member of both.

**Test.** `the_files_of_another_dossier_in_the_same_folder_stay_out` in `plain_folders.rs`.
