"""Between two named versions, Ann renames "draft" to "signed lease". Comparing them shows no change of name.
With CONTROL=1 she types those words into the document instead.

Promise: 63.
Right result: the comparison has the new name.
Cause: a comparison holds only the text and its formats.
"""
from office import *
from clients import ask, id_of, name_version


def story():
    ann = founder("Ann")
    ann.put("draft", "Rent is due.")
    draft, before = id_of(ann, "draft"), name_version(ann, "Before")
    if FAULT:
        ask(ann, "filing", {"rename": {"document": draft, "name": "signed lease"}})
    else:
        ann.type("signed lease ", "draft")
    comparison = json.dumps(ask(ann, f"history/{draft}/{before}/{name_version(ann, 'After')}"))
    if "signed lease" not in comparison:
        yield f"the comparison does not mention the new name: {comparison}"


tell(story)
