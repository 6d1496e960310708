"""Someone whose invitation falls with a replaced key gets no banner. Her page says "1 connected" and "You can read this" over a copy that has stopped.

Admin Gus types, and invites Cat, who writes. Ann replaces his key as of those words, and writes on. Cat's peer knows: `sync` says that she was removed.

Promises: 66 (the removed get a banner and Export my work), 18, 42.
Right result: her page says that she is out, and offers Export my work.
Cause: web/src/peer/dossier.ts:71 takes only "final" and "contestable" for removed, and her standing is null. So web/src/screens/Shell.tsx:65 shows no
banner, though it has words for this case, and web/src/screens/Desk.tsx:199 takes her for a reader.
Fails with: Cat is out, and has no banner; her page reads
"""
from office import *
from texts import *
from clients import *
from drafting import *
from acts import role


def story():
    ann, gus = team("start", admins=("Gus",))
    cat, new = Peer("Cat"), Peer("New")
    doubtful = gus.type("Doubtful words. ")
    gus.grant(cat)
    hear(cat, gus)
    cat.type("Checked by Cat. ")
    hear(ann, cat)
    apart(ann, cat)
    cat.ask("sync", "d", "--with", ann.address)
    if FAULT:
        ann.ask("replace-key", "d", gus.key, new.key, "--since", doubtful)
    else:
        ann.ask("revoke", "d", cat.key)
    ann.type("NEWER ")
    cat.show("sync", "d", "--with", ann.address)
    assert not role(ann, cat) and "NEWER" not in cat.cat()
    page = Desk()
    page.visit(cat)
    if not until(lambda: page.offers("Export my work") and page.said(), 15):
        yield f"Cat is out, and has no banner; her page reads {' '.join(page.text().split())!r}"


tell(story)
