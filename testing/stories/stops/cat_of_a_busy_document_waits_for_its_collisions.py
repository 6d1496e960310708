"""In a dossier of the usual size, 2 million keystrokes by 300 authors, `cat` prints nothing for about seven seconds, though the running peer
gives the same text by the API in a few hundredths of one. It takes as long again after each keystroke.

Processor time is judged, so load does not matter. Making the dossier takes a minute or two. The control has as many keystrokes by one author.

Promises: PERFORMANCE.md's target of 100 ms for views and commands at 2 million.
Right result: `cat` prints a document within two seconds, at least when it has just done so.
Cause: tideline-cli commands/text.rs waits for a survey of the whole document's collisions before it prints, and an edit has that begin afresh.

Played by: `testing/stories/run stops/cat_of_a_busy_document_waits_for_its_collisions`, since it measures time and takes minutes.
"""
from office import *
from sizes import call

LIMIT_S = 2
SCRIPT = [
    {"do": "begin", "workload": "busy", "seed": 1, "scale": 1},
    {"do": "peers", "prefix": "p", "count": 300},
    {"do": "create", "dossier": "d", "by": "p0"},
    {"do": "grant", "dossier": "d", "by": "p0", "to": "p1..p299", "role": "editor"},
    {"do": "share", "dossier": "d", "peers": "p0..p299"},
    {"do": "bulk", "dossier": "d", "authors": "p1..p299" if FAULT else "p1", "ops": 2_000_000, "author_skew": 1.1, "where": "zipf", "run": 12, "merge_every": 40, "deletes": 0.3},
    {"do": "share", "dossier": "d", "peers": "p0..p299"},
    {"do": "crash", "peers": "p0", "kind": "shutdown"},
    {"do": "end"},
]


def processor_s(peer, work):
    used = lambda: sum(map(int, open(f"/proc/{peer.process.pid}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")
    before = used()
    work()
    return round(used() - before, 2)


def story():
    (PLACE / "script").write_text("".join(json.dumps(step) + "\n" for step in SCRIPT))
    subprocess.run([LAB, "run", PLACE / "script", "--keep", PLACE], check=True, capture_output=True)
    ann = Peer("p0")
    ann.up("--manual")
    assert len(ann.cat("notes")) > 100_000
    ann.type("x", "notes", at=1000)
    by_api, by_cat = processor_s(ann, lambda: call(ann, "dossiers/d/texts/notes")), processor_s(ann, lambda: ann.cat("notes"))
    print(f"after one keystroke the text cost {by_api} s by the API, and {by_cat} s by `cat`")
    if by_cat > LIMIT_S:
        yield f"a second `cat`, one keystroke after the first, took {by_cat} s of processor time, where the API took {by_api} s"


tell(story)
