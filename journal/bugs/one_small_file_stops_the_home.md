# The loss of one small file stopped a whole home

**How it showed.** `every_file`, which harms each file of a home in each way. With the record of the API's address damaged or deleted
under a running peer, or the record of the user's name unreadable, every command waited two minutes and failed. With the empty file
`format-4` deleted, the home was refused as one of format 1. With `lock` deleted, a second process could take the home.

**Cause.** The peer announced itself only once. Commands find it by asking who it is, which failed with the name. The format and the lock
each rested on one file's name.

**Fix.** The peer checks its announcement each second, and writes it again. An unreadable name, announcement or browser's secret counts
as absent. A home with no format has that of its logs. The lock covers the folder `dossiers` too.

**Cost.** A running peer reads one small file each second.

**Test.** `every_file::`, six tests of one harm each, for a peer that is running, killed or stopped. The tests of deletion and of failing
reads were seen to fail or hang without these fixes; which file each fix answers was partly read from the code.

**Attack.** A home with no dossier, such as a hub's, was still refused once it had lost `format-4`:
`ownership::a_home_with_no_dossier_opens_though_it_has_lost_the_name_of_its_format`, seen to fail. A second engineer mended that, and had `every_file` harm the set-aside log, its
manifest and mark, and the snapshot too. It does not harm a sealed key or an exhibit, which have tests of their own.
