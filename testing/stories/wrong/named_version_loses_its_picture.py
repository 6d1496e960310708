"""A named version no longer shows its picture once that exhibit is deleted, although the file is still on the laptop. So too if it is excluded.

Promise: 62 (a named version reads the same, whatever is later edited or excluded).
Right result: "As filed" still shows the picture.
Cause: web/src/exhibits/pictures.ts:39-41 looks for the picture among the exhibits that are listed now, for History too (screens/History.tsx:161).
Needs: chromium
Fails with: As filed' has no picture, and reads
"""
import struct, zlib

from office import *
from texts import *
from clients import *
from browser import Page


def png(side=40):
    chunk = lambda kind, data: struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))
    header, pixels = struct.pack(">IIBBBBB", side, side, 8, 0, 0, 0, 0), zlib.compress(bytes(side * (side + 1)))
    return b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", header) + chunk(b"IDAT", pixels) + chunk(b"IEND", b"")


def story():
    (ann,) = team("The claim is denied.")
    apart(ann)
    (PLACE / "roof.png").write_bytes(png())
    exhibit = ann.ask("attach", "d", PLACE / "roof.png")["exhibit"]
    make(ann, "survey", ["The roof had fallen in.", (f"picture {exhibit}", "The roof in March")])
    name_version(ann, "As filed")
    change(ann, "\nThe roof in March", "", document="survey")
    if FAULT:
        ann.ask("exhibits", "d", "--delete", "roof.png")
    assert ask(ann, "exhibits")["exhibits"][0]["here"]
    page = Page()
    page.visit(ann, "history", "survey")
    page.choose("As filed")
    assert "The roof in March" in page.main()
    if not until(lambda: page.js("[...document.querySelectorAll('main img')].some(it => it.naturalWidth == 40)"), 8):
        yield f"'As filed' has no picture, and reads {' '.join(page.js('document.querySelector(`.sheet`).innerText').split())!r}"


tell(story)
