# Repeating a removal kept a barred admin's promotion

**Who found it.** An independent test of removals.

**How it showed.** Barred Mal made reader Ed an admin. Repeating Mal's removal kept that, and so did a second move.

**Cause.** Both looked only at who is barred from reading.

**Fix.** `View::promoted_by` gives the role that each such member would otherwise have. The repetition demotes them to it unless they are kept by name, and a move carries them with it.

**Cost.** Promotions that the subject gave in good faith since the move go too. The preview names them.

**Test.** The story `access/repeated_removal_keeps_a_barred_admins_promotion`.
