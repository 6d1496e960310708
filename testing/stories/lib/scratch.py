"""A home in a scratch folder. With CONTROL=1 a script leaves out the one thing that brings the fault, and must exit 0."""
import os, subprocess, sys, tempfile, traceback
from pathlib import Path
BIN = os.path.join(os.environ.get("TIDELINE_BIN", "target/release"), "tideline")
FAULT = os.environ.get("CONTROL") != "1"

def tideline(home, *words, check=True, **more):
    return subprocess.run([BIN, "--home", str(home), *map(str, words)], capture_output=True, text=True, timeout=120, check=check, **more)

def tell(story):
    try:
        with tempfile.TemporaryDirectory() as place:
            faults = list(story(Path(place)))
    except Exception:
        traceback.print_exc(); sys.exit(2)
    print("\n".join("BUG: " + it for it in faults) or "ok"); sys.exit(1 if faults else 0)
