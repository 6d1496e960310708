# Repeating a lost removal kept its subject's promotion

**How it showed.** A review of the known issues, in `access/repeating_a_lost_removal_keeps_its_subjects_promotion`. Barred Mal made the reader Ed an admin, and Ann's repetition kept that.

**Cause.** Only a move's bars listed who had been promoted.

**Fix.** A lost removal's bars list them too, from the roster without the barred. The repetition demotes them unless they are kept by name, and a damaged copy may sign that demotion.

**Cost.** If only a notice was lost, nothing dates it, so earlier promotions are listed as well.

**Test.** `soundness::repeating_a_lost_removal_takes_back_only_its_subjects_later_promotions`.
