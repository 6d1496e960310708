"""A laptop that is days behind on 24 dossiers, and reaches its colleagues only through a hub, takes 17.9 to 19.6 s to catch up.

Cause: requests to a hub take turns, and each dossier with a removal waited twice for all the others' before it met a colleague.
Fix: those requests go first.
Needs: root, eight quiet cores, several minutes

Played by: `make story-laptop`, since it needs a quiet machine for minutes.
"""
from office import *


def story():
    words = f"bench whole-laptop --reach {'hub' if FAULT else 'dialled'} --trials 1 --jobs 1 --seed 1"
    # A trial that times out fails the command, but is reported first.
    done = subprocess.run([LAB, *words.split()], capture_output=True, text=True, timeout=1800)
    print(done.stdout, done.stderr)
    if (took := json.loads(done.stdout.splitlines()[-1])["all_ms"]["worst"] / 1000) > 10:
        yield f"the laptop took {took:.1f} s to catch up"


tell(story)
