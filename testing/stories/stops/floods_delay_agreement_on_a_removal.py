"""An editor who shows each of eight peers a different flood delays their agreement on his removal to ten seconds or more.

Cause: what the removal keeps comes from one partner at a time, and the floods which it excludes wait for only five seconds.
Fix: fetch what it keeps from several partners at once.
Needs: eight quiet cores, some minutes

Fails with: to agree on the removal
Known issue: Floods
Played by: `make known-bug-floods`, since it needs a quiet machine for minutes.
"""
from office import *


def story():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
    # One run in three was seen to miss, so each attack is tried three times.
    for attack, seconds in 3 * [("pastes", 3), ("keystrokes", 5)] if FAULT else [("none", 3)]:
        words = f"bench siege --history 200000 --attack {attack} --seconds {seconds}"
        done = subprocess.run([LAB, *words.split()], capture_output=True, text=True, timeout=600)
        print(done.stdout, done.stderr)
        if (took := json.loads(done.stdout.splitlines()[-1])["agreed_after_removal_ms"] / 1000) >= 10:
            yield f"under a flood of {attack}, eight peers took {took:.1f} s to agree on the removal"
            return


tell(story)
