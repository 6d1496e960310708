"""Restoring a removed editor's work puts back an exhibit that a colleague had deleted, and undoes his renaming of another.

Dee attaches two files. Ben, an editor throughout, deletes "privileged" and renames "scan" to "Exhibit 7". Ann removes Dee without having seen
them. `excluded` offers both as waiting, under Dee's names, with no word of Ben's edits. After `restore --all`, "privileged" is on everyone's list
and "Exhibit 7" is "scan" again. b38d5bc3 kept both of Ben's edits, and documents still do. In the control Ann has seen the files.

Promises: 72, 1 and 2 (only the rule may take an edit's effect away), 19.
Right result: "Exhibit 7" is listed, and "privileged" stays deleted.
Cause: 9e32a089. tideline-core dossier/exhibits.rs `excluded_exhibits` describes a file by its excluded edits alone, and tideline
exhibits/excluded.rs `plan_restoration` asks `plan_exhibit` for that name and "not deleted", which signs edits that replace Ben's.
"""
from office import *
from texts import *


def story():
    ann, ben, dee = team("The claim is denied.", "Ben", "Dee")
    (PLACE / "file").write_text("a letter")
    for name in "scan", "privileged":
        dee.ask("attach", "d", PLACE / "file", "--name", name)
    if not FAULT:
        hear(ann, dee)
    dee.type("Dee adds this. ")
    hear(ben, dee)
    ben.ask("exhibits", "d", "--rename", "scan", "Exhibit 7")
    ben.ask("exhibits", "d", "--delete", "privileged")
    ann.ask("revoke", "d", dee.key)
    meet(ann, ben)
    ann.show("excluded", "d")
    assert ann.show("restore", "d", "--all").returncode == 0
    meet(ann, ben)
    lines = ben.show("exhibits", "d").stdout.splitlines()
    if any(line.startswith("privileged") and "deleted" not in line for line in lines):
        yield "the exhibit that Ben deleted is on the list again"
    if not any(line.startswith("Exhibit 7") for line in lines):
        yield "the other has lost the name that Ben gave it"


tell(story)
