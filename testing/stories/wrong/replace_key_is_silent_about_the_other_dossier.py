"""Ben is in two of Ann's dossiers, and loses his laptop. She replaces his key in one. Nothing says that the old key still counts in the other,
where whoever has the laptop writes on. With CONTROL=1 she replaces it in both.

Promises: 38 (acts are previewed), 83.
Right result: `replace-key` names the dossier in which the old key still counts.
Cause: `replace-key` looks only at the dossier that it is given.
"""
from office import *
from disks import admit, carry, offline_founder


def story():
    ann, lost, new = offline_founder("Ann"), Peer("Ben"), Peer("NewBen")
    admit(ann, lost)
    ann.ask("new", "harbour")
    ann.type("start", dossier="harbour")
    ann.grant(lost, dossier="harbour")
    carry(ann, lost, dossier="harbour")
    replaced = ann.show("replace-key", "d", lost.key, new.key, "--yes")
    assert replaced.returncode == 0
    if not FAULT:
        ann.ask("replace-key", "harbour", lost.key, new.key)
    lost.type("FORGED ", dossier="harbour")
    carry(lost, ann, dossier="harbour")
    if "FORGED" in ann.cat(dossier="harbour") and "harbour" not in replaced.stdout + replaced.stderr:
        yield "the lost key writes on in another dossier, which `replace-key` did not name"


tell(story)
