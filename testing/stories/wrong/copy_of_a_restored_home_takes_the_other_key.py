"""A copy of a restored home takes the other key.

Ann has handed out her key, and has no dossier yet. She restores her backup over a new laptop's sealed first start, and is herself again. That home is
later copied, file by file in order of name, as rsync does. The copy is sealed, and holds the first start's key. It was Ann's before ages were compared.
With CONTROL=1 the first start is not sealed.

Promises: 29 (restoring an old copy of a home is safe).
Right result: the copy has Ann's key.
Cause: tideline-store key.rs, `own_seed` leaves both keys in place and chooses by their files' change times, which any copy or `chown` sets afresh.
"""
from office import *
from upkeep import Folder, secret


def story():
    ann, laptop, copy = Peer("Ann"), Peer("NewLaptop"), Folder(PLACE / "copy")
    if FAULT:
        laptop.ask("seal", "--new-passphrase-file", secret("passphrase", "correct horse battery staple"))
    time.sleep(0.05)
    shutil.copytree(ann.home, laptop.home, dirs_exist_ok=True)
    assert laptop.ask("id")["key"] == ann.key
    copy.home.mkdir(mode=0o700)
    for path in sorted(laptop.home.iterdir()):
        subprocess.run(["cp", "-a", path, copy.home], check=True)
        time.sleep(0.02)
    if ann.key not in copy.show("--json", "id").stdout:
        yield "the copy of her home is not hers"


tell(story)
