# The editor offered work that was cut short as whole

**Who found it.** An independent test of excluded work.

**How it showed.** The page of excluded work offered *Restore* with no word that only a part had arrived.

**Cause.** It never read the peer's caveat.

**Fix.** It shows it.

**Cost.** None known.

**Test.** The story `wrong/editor_offers_cut_short_work_as_whole`.
