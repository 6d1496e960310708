"""A named version lacked its picture on a laptop that had not fetched it before its author was removed, though a connected colleague held the file.

Cat adds a picture. Ben opens it, and names the version. Ann, offline, removes Cat, and then syncs with Ben, who stays connected.
With CONTROL=1 she does not remove Cat.

Right result: "As filed" shows the picture on Ann's laptop too.
Needs: chromium
"""
import struct, zlib

from office import *
from texts import team
from clients import apart, edit, id_of, name_version
from browser import Page

TEXT, CAPTION = "The roof had fallen in.", "The roof in March"
SHOWN = "[...document.querySelectorAll('main img')].some(it => it.naturalWidth == 40)"


def png(side=40):
    chunk = lambda kind, data: struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))
    header, pixels = struct.pack(">IIBBBBB", side, side, 8, 0, 0, 0, 0), zlib.compress(bytes(side * (side + 1)))
    return b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", header) + chunk(b"IDAT", pixels) + chunk(b"IEND", b"")


def story():
    ann, ben, cat = team(TEXT, "Ben", "Cat")
    apart(cat)
    ben.up()
    (PLACE / "roof.png").write_bytes(png())
    exhibit = cat.ask("attach", "d", PLACE / "roof.png")["exhibit"]
    edit(cat, id_of(cat), [(len(TEXT), 0, "\n" + CAPTION)], [("paragraph", len(TEXT) + 1, len(TEXT) + 2, f"picture {exhibit}")])
    ben.ask("sync", "d", "--with", cat.address)
    page = Page()
    page.visit(ben, "write", "story")
    page.wait(lambda: page.js(SHOWN))
    name_version(ben, "As filed")
    cat.stop()
    if FAULT:
        ann.ask("revoke", "d", cat.key)
    ann.up()
    ann.ask("sync", "d", "--with", ben.address)
    assert agree(ann, ben, within_s=60)
    assert until(lambda: ann.ask("status", "d")["peers"], 60), "Ben is not connected"
    for peer in ben, ann:
        page.visit(peer, "history", "story")
        page.choose("As filed")
        assert CAPTION in page.main()
        if not until(lambda: page.js(SHOWN), 20):
            yield f"on {peer.name}'s laptop 'As filed' has no picture, and reads {' '.join(page.js('document.querySelector(`.sheet`).innerText').split())!r}"


tell(story)
