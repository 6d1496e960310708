"""Ben strikes out a "not" in Dee's clause. Both are excluded, and restoring all brings the "not" back live.

Promises: 19, 47.
Right result: the word is struck out, as Ben had it.
Cause: tideline-core dossier/passage.rs gave a copy only the formats of its own author.
"""
from office import *
from restoring import restore_a_struck_clause

tell(lambda: restore_a_struck_clause(lambda ben, dee: [("--all",)]))
