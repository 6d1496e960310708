"""Ann ticks Keep all, and the only holder of a file is killed while she fetches it. Cat, who lacks it, connects. Exhibits says "The rest are being fetched".

Right result: it says that nothing is arriving.
"""
from wires import *
from office import *
from browser import Page
from texts import team


def story():
    ann, ben, cat = team("Notes.", "Ben", "Cat")
    (PLACE / "scan").write_bytes(random.Random(0).randbytes(40_000_000))
    ben.ask("attach", "d", PLACE / "scan")
    ben.up("--manual")
    ann.ask("sync", "d", "--with", ben.address)
    ben.stop()
    if FAULT:
        # The same two homes, on a line that would take forty seconds over the file.
        fetcher, holder = Laptop("Ann"), Laptop("Ben")
        fetcher.machine.shape(8, 8, 10)
        holder.up()
        fetcher.up()
        fetcher.ask("sync", "d", "--with", holder.address)
        fetcher.ask("exhibits", "d", "--keep-all", "true")
        assert until(lambda: fetcher.ask("exhibits", "d")["exhibits"][0]["fetched_bytes"], 60)
        holder.kill()
        fetcher.kill()
    else:
        ann.ask("exhibits", "d", "--keep-all", "true")
    ann.up()
    cat.up()
    ann.ask("sync", "d", "--with", cat.address)
    page = Page()
    page.visit(ann, "exhibits")
    page.wait(lambda: "0 of 1 file here" in page.main() and "1 connected" in page.text())
    if "are being fetched" in page.main():
        yield "nobody who has the file is connected, and Exhibits says that it is being fetched"


tell(story)
