"""Ben strikes out a "not" in Dee's clause. Both are excluded. Ann restores Dee's work and then Ben's, and the "not" is live.

Promises: 19, 47.
Right result: the word is struck out, as Ben had it.
Cause: tideline-core dossier/formatting `reformattings` lists only formats of text that shows, and does not follow a format to a restored copy.
"""
from office import *
from restoring import restore_a_struck_clause

tell(lambda: restore_a_struck_clause(lambda ben, dee: [("--by", dee.key), ("--by", ben.key)]))
