# Work that counted again after a lapse was not collected

**Found by** an independent test of the core.

**How it showed.** Dee left 8 MB at the hub. Bob removed her, so Ben took only her allowance. The removal then lapsed. Ann held everything, and she and Ben
visited in turn: their texts differed, and both were told that all was collected and left.

**Cause.** A laptop that passes over excluded work reports its tips at the next change of permissions. `tideline-mailbox/src/collecting.rs` did not note that for the packs of
a finally removed poster which she had called needed. So Ben made no report, and Ann believed Dee's labels.

**Fix.** A pack that is declined from such a poster, and her being shunned, are noted in the same way (`pass_over`). Colleagues leave the difference after the report.

**Cost.** One more report.

**Test.** The story `wrong/work_that_counts_again_is_never_collected`.
