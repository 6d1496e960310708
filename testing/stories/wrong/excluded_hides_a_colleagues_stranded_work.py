"""Ben's laptop is gone, and only Ann has his report. The block of his earlier comma is spoilt on her disk. She is told that the rest "can still be read:
see `tideline excluded`". That lists nothing, and `restore --all` says that no passage is excluded, so she gives the report up. It is intact, but only
`--by Ben` shows it, and nothing names him or that option.

Promises: 90 (edits after a lost one can be restored), 85 (every shortened list says so).
Right result: `excluded` shows the report, or says that there is stranded work of Ben's.
Cause: tideline content/stranded.rs `Stranded::passages` takes only the owner's when no author is given, while damage.rs counts everyone's.
"""
from office import *
from disks import *


def story():
    ann, ben = offline_founder("Ann"), Peer("Ben")
    admit(ann, ben)
    author = ben if FAULT else ann
    comma = written_by(ann, lambda: (author.type(","), carry(ben, ann)))
    author.type("The port sold the pier.", "report")
    carry(ben, ann)
    spoil(ann, comma)
    listed = ann.show("excluded", "d").stdout
    assert "sold the pier" in ann.run("excluded", "d", "--by", author.key).stdout
    if "sold the pier" not in listed and author.name not in listed:
        yield "`excluded` lists nothing, though Ben's report is stranded and intact"


tell(story)
