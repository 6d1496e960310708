# `verify` missed a removal that was known by notice

**How it showed.** A laptop that enforced Mal's removal said that his bundle, which omits it, had every revocation.

**Who found it.** An independent test of the operator's tools.

**Cause.** Only the applied ledger was compared.

**Fix.** The comparison includes notices.

**Cost.** None.

**Test.** The story `wrong/verify_misses_a_removal_known_by_notice`.
