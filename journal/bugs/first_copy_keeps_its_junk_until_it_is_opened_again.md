# A first copy can keep its junk until it is opened again, and a test of costs then fails by chance (open)

**Found by** `cost_follows_bytes_and_no_view_holds_up_a_save`, which failed in both of two runs on four overloaded cores. One was for the entry "a removed admin's grants to themselves", and one for the same "in each pack".

**How it showed.** Saves took two to fifteen million steps. Of seven starved replays of the first entry, five gave a search 14,568 steps and two gave it 46,589.

**Cause,** by reading. Half a copy cannot be divided. If the look for junk falls between a bundle's last pack and the copy's completion, nothing prompts another. That is the usual order, and neither of a trial's two homes then sets anything aside.
A starved thread can take the completion first. The larger home then sets its junk aside, the trial goes on to four times the scale, and there it exceeds the limits unless both homes lose the same race again.

**An attempt, not kept.** [The patch](../junk-in-a-first-copy.patch) postpones such a look until the dossier closes. Twenty starved replays of the first entry then agreed, and 40 tests of setting aside and first copies passed.
But the whole test still failed, for the second entry, and with the patch both entries always go to the larger scale. The second race was not traced. The trial joins blocks while a division may be under way, which is the first place to look.

**Test.** None forces it.
