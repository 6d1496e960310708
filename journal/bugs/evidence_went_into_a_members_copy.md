# Evidence went into a member's copy

**Found** by an independent test of 0.4.0, in two ways. Cy read Ben's evidence, and then sent its text to a man of whose removal Ben had word. And Ann read evidence into a copy that had lost its first block, which deleted that copy with her stranded work.

**Cause.** Evidence leaves out word of removals, yet it was applied like any bundle. A copy with no applied operation passed for an unused one, and was emptied after the reading had shown that it was a member's. A copy that was made from evidence also served whomever that version listed.

**Fix.** The file is checked first, and then goes only into a copy that never held anything else. That copy is marked before its first pack, and the gate gives it no clearance. Nothing is deleted by a reading. A member's copy that has all of the file is left as it is, and any other refuses it.

What someone lacked (`missing`) had the same extent as evidence, but does carry the notices. It now has an extent of its own. An older file is told apart by whether it begins with the create.

Sending every notice with the evidence would have cured the leak too, but would tell strangers of later removals.

**Cost.** Evidence can no longer mend a member's copy, or begin one, even in a dossier with no hub. Its signatures are checked twice. Bundles have a ninth extent. A file that 0.4.0 made by `missing`, for someone who held nothing, is taken for evidence.

**Test.** The stories `access/evidence_carries_text_past_word_of_a_removal` and `lost/reading_evidence_erases_a_damaged_copy`, and `withheld_hubs::a_copy_that_was_made_from_evidence_serves_nobody`.
