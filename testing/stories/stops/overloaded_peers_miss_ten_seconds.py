"""When 200 busy peers share four cores, a laptop that returns can take over a minute to catch up.

Cause: the peak uses over nine cores of twelve, and four fall behind (docs/SCALE.md, "One machine").
Fix: less work for each delivery. A profile shows no one cause.
Needs: a quiet machine, 16 GB of memory, a quarter of an hour

Fails with: to catch up
Known issue: Overload
Played by: `make known-bug-overload`, since it needs a quiet machine for minutes.
"""
from office import *


def story():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    fleet = f"fleet --seed 5 --people 200 --dossiers 15 --full 1 --collaborators 150 --operations 200000 --rate {600 if FAULT else 40}"
    subprocess.run([LAB, *fleet.split(), "--records", PLACE / "records"], check=True, timeout=3600)
    report = subprocess.run([LAB, "report", PLACE / "records"], capture_output=True, text=True, check=True).stdout
    print(report)
    phases = [line for line in map(json.loads, report.splitlines()) if line.get("caught_up")]
    if (took := max(phase["caught_up"]["max"] for phase in phases) / 1000) > 10:
        yield f"a laptop took {took:.1f} s to catch up"


tell(story)
