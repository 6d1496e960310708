"""A document that is in a named version can no longer be read there, compared or restored, once its creation has been excluded.

Dee writes a witness statement, and Ann names the version "As filed". Ann later removes Dee with --since. The filed statement is then "gone".

Promises: 62 (a named version reads the same, whatever is later edited or excluded), 63.
Right result: the named version still gives the statement's text, on every peer.
Cause: tideline-api editor/history.rs:37 and :59, and editor/versions.rs:113, look the document up in the present and not in the version.
There it does not exist (tideline-core dossier/content.rs:80-87), since its creation is excluded and it shows no text.
Fails with: asks for the statement as filed, and gets
"""
from office import *
from texts import *
from clauses import *
import acts

STATEMENT = "I saw the lorry leave at nine."


def story():
    ann, ben, dee = team("The claim is denied.", "Ben", "Dee")
    for peer in ann, ben, dee:
        peer.up("--manual")
    statement = make(dee, "statement", [("", STATEMENT)])
    hear(ann, dee)
    version = name_version(ann, "As filed")
    assert lines_of(ann, statement, version) == [("", STATEMENT)]
    ann.ask("revoke", "d", dee.key, *["--since", statement] * FAULT)
    hear(ben, ann)
    for peer in ann, ben:
        assert [it["id"] for it in api(peer, "d/versions")] == [version]
        answer = acts.api(peer, f"dossiers/d/history/{statement}/{version}")
        print(peer.name, answer)
        if answer.get("text") != STATEMENT or not answer["exists"]:
            yield f"{peer.name} asks for the statement as filed, and gets {answer.get('cause') or answer['text']!r}"


tell(story)
