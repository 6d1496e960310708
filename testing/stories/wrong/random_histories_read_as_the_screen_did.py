"""Ann and Ben change figures at random, a digit at a time or whole, name versions and mark changes as read.

Promises: 54, 63, 64.
Right result: What changed shows Ben only figures that he had on screen, and each one that Ann was last to change. After a restart each named
version reads on both laptops as it did when it was named, and Compare gives just the figures that differ between two.
"""
import re
from office import *
from texts import *
from clients import *

LINES = 6


def figures(text):
    return re.findall(r"\d+", text)


def shown(comparison, fate):
    return {figure for hunk in comparison["hunks"] for run in hunk if run["fate"] == fate for figure in figures(run["text"])}


def story():
    dice = random.Random(0)
    ann, ben = team("".join(f"The sum that falls due on that day is {it}00000 pounds, with no deduction.\n" for it in range(1, LINES + 1)), "Ben")
    apart(ann, ben)
    mark_read(ben)
    document, had, unread, versions = id_of(ben), set(figures(ben.cat())), {}, {}
    for step in range(120):
        writer, other = dice.sample([ann, ben], 2)
        line = dice.randrange(LINES)
        start = list(re.finditer(r"\d+", writer.cat()))[line].start()
        at, length = dice.choice([(dice.randint(1, 5), 1), (1, 5)])
        digits = "".join(dice.choices("0123456789", k=length))
        old = figures(writer.cat())[line]
        if (new := old[:at] + digits + old[at + length:]) in had:
            continue
        ask(writer, "edit", {"document": "story", "at": start + at, "delete": length, "insert": digits})
        hear(other, writer)
        had.add(new)
        unread[line] = new if writer is ann else None
        changes = what_changed(ben, document)
        if never := (shown(changes, "added") | shown(changes, "removed")) - had:
            yield f"at step {step}, What changed shows {never}, which nobody had"
        if missed := set(unread.values()) - {None} - shown(changes, "added"):
            yield f"at step {step}, What changed lacks {missed}"
        if dice.random() < 0.1:
            mark_read(ben)
            unread = {}
        if dice.random() < 0.1:
            versions[name_version(writer, f"Draft {step}")] = writer.cat()
            hear(other, writer)
    assert len(versions) > 3
    for peer in ann, ben:
        peer.stop()
        peer.up("--manual")
        for version, text in versions.items():
            if ask(peer, f"history/{document}/{version}")["text"] != text:
                yield f"a version reads otherwise on {peer.name}'s laptop"
            for later, later_text in versions.items():
                comparison, before, after = ask(peer, f"history/{document}/{version}/{later}"), set(figures(text)), set(figures(later_text))
                if (shown(comparison, "removed"), shown(comparison, "added")) != (before - after, after - before):
                    yield f"from {before} to {after}, Compare gives {comparison}"


tell(story)
