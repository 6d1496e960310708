"""Once a removed editor's long work was set aside, nothing counted it as waiting, though nobody had restored or dismissed it.

Eve imports 4 MB and writes a sentence. Ann removes her before that arrives. With CONTROL=1 her import is short.

Right result: `status --review` and the editor count the passages that `excluded` says are waiting, until they are dismissed.
"""
import re, time
from office import *
from acts import board, carry
from clients import ask


def story():
    ann, eve = board("Ann", editors="Eve")
    eve.put("report", prose(4 if FAULT else 0.01))
    eve.type("The witness has recanted. ")
    ann.ask("revoke", "d", eve.key)
    carry(eve, ann)
    ann.up("--manual")
    time.sleep(3)
    ann.stop()
    ann.up("--manual")
    listed = int(re.search(r"Waiting for you: ([\d,]+)", ann.run("excluded", "d").stdout)[1].replace(",", ""))
    assert listed, "nothing was excluded"
    counts = {"status --review": ann.ask("status", "d", "--review")["review"]["excluded_passages"], "the editor": ask(ann, "excluded/waiting")["passages"]}
    print("excluded:", listed, counts)
    if blind := [name for name, count in counts.items() if count != listed]:
        yield f"`excluded` has {listed} passages waiting, but another number is counted by {' or '.join(blind)}"
    ann.ask("dismiss", "d", "--all")
    if left := ask(ann, "excluded/waiting")["passages"]:
        yield f"{left} passages still wait once all are dismissed"


tell(story)
