# The rest of an allowance was dropped at the hub

**Who found it.** An independent test of excluded work.

**How it showed.** Once a removed editor's work was set aside, a further megabyte that she left at the hub was never collected.

**Cause.** The first parcel was put off while the set-aside work was loaded. The next then lacked its ancestor, so its poster was doubted, and both were skipped on the way back.

**Fix.** While a pack is put off, an unneeded one that fails for the same reasons is put off with it.

**Cost.** None known.

**Test.** The story `lost/rest_of_an_allowance_is_dropped_at_the_hub`.
