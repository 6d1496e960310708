# An import after an exclusion runs two figures together

**Found by** an independent test of the clients. It is open.

**How it shows.** Ben's 900 is exported and then excluded, which brings 400 back. Ann makes it 950 in her file, and the import leaves 950400, unmarked.

**Cause.** An import looks for edits that have overtaken its version, but not for an exclusion. Signed after the removal, it passes for having seen the result.

**Test.** The story `wrong/import_after_an_exclusion_runs_two_figures_together`.
