# Work that was set aside reached no colleague or backup

**Found** by an independent test of backups. A removed editor handed Ann 4 MB of excluded text. After a restart she sent it to nobody, so the archive's bundle restored none of it.

**Cause.** A session serves only the loaded graph. Set-aside work was loaded only for a member whose disk had lost it, and a closed dossier's digest left it out.

**Fix.** If the work fits its sponsor's allowance, it is loaded for any member whose tips neither name it nor decline it, and its tips are in the digest of a hello.

**Cost.** One loading and one rewrite of the log when such a member is met. Work beyond the allowance stays where it is, as no colleague would take all of it.

**Test.** `set_aside::work_within_the_allowance_reaches_colleagues_though_it_is_set_aside`.
