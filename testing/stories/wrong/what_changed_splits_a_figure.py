"""Ann changes "1 250 000", "-5,000" and "$300". What changed shows only a part of each as changed, so her credit stands inside the figure.

Right result: each figure is shown whole, as it was and as it is.
"""
from office import *
from clients import apart, id_of, mark_read, runs, what_changed
from texts import change, hear, team

# Each figure, the part of it that she types over, and what she types.
CHANGES = [("1 250 000", "250", "750"), ("-5,000", "-", "+"), ("$300", "$", "£")] if FAULT else [("1,250,000", "250", "750")]


def story():
    ann, ben = team("".join(f"The sum is {figure} in all.\n" for figure, _, _ in CHANGES), "Ben")
    apart(ben)
    mark_read(ben)
    for _, old, new in CHANGES:
        change(ann, old, new)
    hear(ben, ann)
    shown = [run["text"] for run in runs(what_changed(ben, id_of(ben)))]
    assert shown
    if shown != [it for figure, old, new in CHANGES for it in (figure, figure.replace(old, new))]:
        yield f"What changed shows parts of figures: {shown}"


tell(story)
