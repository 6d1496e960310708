# An exhibit that came back could take another's name

**How it showed.** An engineer who read the fix for [destroying a namesake](destroy_takes_the_live_namesake.md) found it. A wrong scan was deleted, replaced under the same name, and undeleted.
Half the time that name then fetched the wrong scan. An exhibit that was restored as "Restored photo" could do the same to an earlier one.

**Cause.** Namesakes on the list are numbered in the order of their ids, which are random.

**Fix.** Whatever is undeleted or restored is signed under a name that is free, with a number if need be (`exhibits/names.rs`).

**Cost.** It keeps that number until it is renamed.

**Test.** `an_undeleted_exhibit_leaves_its_name_to_its_replacement` and `nor_does_a_restored_one_take_the_name_of_an_earlier_restoration`.

**A tester's attack.** A tester restored an excluded exhibit on two laptops at once, and a stranded one, each beside a listed namesake. The listed one kept its name, so the fix held. Undeleting beside a namesake was not tried.
