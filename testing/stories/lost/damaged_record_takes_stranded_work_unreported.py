"""In a home that was restored from a bundle, the disk damages every copy of the stranded work, and nothing says so.

With CONTROL=1 it damages only one.

Right result: the statement is still on offer, or the damage is reported until the loss is accepted. Reading the backup brings it back.
"""
from office import *
from agreeing import flip_a_bit
from moves import ruin
from upkeep import nightly


def story():
    ann, laptop = Peer("Ann"), Peer("Ann at her new laptop")
    ann.ask("new", "d")
    ann.type("start")
    ann.type("A note.", "note")
    ann.type("The witness saw the sale.", "statement")
    ruin(ann, 1)
    ann.ask("accept-loss", "d")
    backup, _, _ = nightly(ann)
    laptop.ask("bundle", "read", backup)
    is_offered = lambda: "The witness saw" in laptop.show("excluded", "d", "--by", ann.key).stdout
    assert is_offered(), "the backup brought no stranded work"

    for record in sorted(laptop.home.glob("records/*.stranded-in-backups*"))[: None if FAULT else 1]:
        flip_a_bit(record)
    if is_offered():
        return
    if not all(laptop.show("verify", "d").returncode for _ in range(2)):
        yield "the statement is gone, and `verify` passes"
        return
    laptop.ask("accept-loss", "d", "--yes")
    if laptop.show("verify", "d").returncode:
        yield "accepting the loss does not end the report"
    laptop.ask("bundle", "read", backup)
    if not is_offered():
        yield "the backup does not bring the statement back"


tell(story)
