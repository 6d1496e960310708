"""A laptop that is days behind on 24 dossiers, and reaches its colleagues only through a hub, takes 17.9 to 19.6 s to catch up.

Cause: not traced. With colleagues who can be dialled it takes 4.3 to 6.4 s (docs/PERFORMANCE.md, "A whole laptop").
Fix: not known. The 9.4 MB that cross the hotel's line would fill it for about nine seconds, so start with those.
Needs: root, eight quiet cores, several minutes

Fails with: to catch up
Known issue: Load
Played by: `make known-bug-laptop`, since it needs a quiet machine for minutes.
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
