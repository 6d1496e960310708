"""`replace-key --since` excludes the name that a thief gave the stolen key, and then signs that very name for the owner's new key.

With Gus's stolen key, a thief calls it "Ann". After the replacement Gus's new key is "Ann" on the real Ann's signature, and nobody is called Gus.

Promises: 83 (`replace-key` passes on role and name), 80 (`--since` excludes that operation and later ones).
Right result: the new key is called Gus.
Cause: tideline-api permissions/plan.rs:441 and :470 read the names in the dossier as it is before the revocation.
Fails with: Gus's new key is called
"""
from office import *
from moves import carry, offline_office
from texts import api


def story():
    dossier, ann, gus = offline_office(Gus="admin")
    new = Peer("New")
    theft = gus.type("FORGED ")
    if FAULT:
        gus.ask("name", dossier, gus.key, "Ann", "--yes")
    assert carry(gus, ann)
    assert ann.show("replace-key", dossier, gus.key, new.key, "--since", theft, "--yes").returncode == 0 and "FORGED" not in ann.cat()
    ann.up("--manual")
    names = {it["person"]["key"]: it["person"]["name"] for it in api(ann, "d/people")["people"]}
    if names[new.key] != "Gus":
        yield f"Gus's new key is called {names[new.key]!r}, as the thief had it"


tell(story)
