"""While a full dossier's history is being left at its hub, 270 colleagues jam the hub's line, and a returning laptop waits 4 to 29 s.

Cause: hub mailbox/listing.rs:113 sends every member every parcel's label (1.7 MB for the history), and hub limits.rs:90 starts each visit at
a window of 1 MiB. The hub then offers 300-500 Mbit/s to a line of 100 for minutes: visits fail and begin again, and relayed dials starve.
Fix: give the wide window only while the hub is sending little else (16 KiB for all gave 1.7 and 5.5 s, on a line that was still full),
pace all pages together so that the relay keeps a share, and spare those who hold a first copy its labels and inline bodies.
Needs: root, 25 GB of memory, 12 cores, three minutes

Fails with: the laptop
Known issue: A crowd at a hub
Played by: `make known-bug-crowd`, since it needs a quiet machine for minutes.
"""
from office import *


def story():
    # The control's history is so short that the hub has little to send. Its crowd is the same.
    history = 2_000_000 if FAULT else 100_000
    words = f"bench get-online --online 270 --history {history} --network home --absence lid --trials 1 --jobs 1 --seed 1"
    done = subprocess.run([LAB, *words.split()], capture_output=True, text=True, timeout=600)
    print(done.stdout, done.stderr)
    if "never reached" in done.stderr:
        yield "the laptop's work had not reached every colleague after two minutes"
    # The target is 2 s, and it takes 0.9 s if the hub's line is wide.
    elif (took := json.loads(done.stdout.splitlines()[-1])["worst_ms"] / 1000) > 3:
        yield f"the laptop took {took:.1f} s to agree with any of 270 colleagues"


tell(story)
