"""Ben backs up his stopped home with `tar --atime-preserve`. A snapshot by `cp -al` does the same. Nothing is restored, but the live
home now takes itself for an old copy. It sends none of his work to the colleague beside him, after every such backup.

Promises: 8. The manual advises copying the stopped home, and lists only moving it, losing records, or changing owner or mode as having this effect.
Right result: the two agree, as they do after a plain `tar`.
Cause: store anchor.rs tells a copy by its witness's change time alone, which also moves when a tool puts the access time back or adds a link.
"""
from office import *
from acts import board
from disks import meet


def story():
    _, ben, cy = board("Ann", editors="Ben Cy")
    subprocess.run(["tar", *["--atime-preserve"] * FAULT, "-cf", "backup.tar", ben.home.name], cwd=PLACE, check=True)
    ben.type("New work. ")
    meet(cy, ben)
    if cy.cat() != ben.cat():
        yield "after a mere backup, the live home sends its colleague nothing"


tell(story)
