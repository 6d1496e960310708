# Excluded work was cut into other passages on each laptop

**Found by** the simulator, on seed 24411, once it [compared every path](../one-history-one-document.md).

**How it showed.** A colleague had typed into the middle of some excluded words. A replica that had got those keystrokes together listed one passage, and one that had got them singly listed two.
A passage that was rubbed out had another id on each.

**Cause.** Passages were joined along *pieces*, which are the runs in which keystrokes happened to arrive.

**Fix.** A keystroke joins the one before it by their links alone, and a deletion's passage is named after the very keystroke that erased its first letter.

**Cost.** A dismissed passage of that kind may be listed once more.

**Test.** `agreement::excluded_passages_are_the_same_whether_keystrokes_arrived_singly_or_together`.
