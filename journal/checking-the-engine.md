# Checking the engine

## The problem

If two honest peers disagree, a dossier forks for ever. The engine decides incrementally, in ranges, over two logs an
author, and none of that looks like the rule. Comparing replicas with each other is not enough: they can agree on a
wrong answer.

## What we built

`tideline-model` was written from the rule's text alone, by someone who had not seen the engine, with every past as an
explicit set. `tideline-core-tests` holds the engine to it in three ways, because each misses what another finds.

| Source of operations | Exercises | Cannot see |
|---|---|---|
| Random histories in the scenario form, signed by the lab | Any author, any links, any anchors; every order and batching | Mistakes in the links that the *engine* supplies, since the lab supplies its own |
| Five laptops that act through the calls the program makes, and restore backups | Those links; positions; compaction; restarts | Hostile shapes |
| Honest packs, damaged and then signed afresh | The decoders, and what lies behind the signature check | Anything large |

Damage alone is nearly useless against signed input, as the first hash stops it. So the hostile tests sign whatever the
damaged bytes now say, and require the victim to show the model's text and to pass the result on to a third replica.

We use plain seeds and no shrinking. A history is a graph, so most ways of shrinking one break it, and the two failures
that mattered were quicker to retell by hand as stories.

## What it found

The engine passed the 336 vectors and the three traces at the first attempt. It still had three bugs.

1. **An honest edit could be wrongly excluded**, and
2. **an honest grant could be wrongly closed.** An author named only the permission operations that had passed. But one
   that has lapsed is still in the past of anyone who builds on an edit that saw it, and if it comes back the rule looks
   for it there. All replicas agreed, on the wrong answer. We suspected it from reading, yet the 40 sessions of an
   ordinary test run passed; the 425th did not. The easy cure, naming every grant held, would let a removed admin oblige
   everyone to fetch junk, so `dossier/lapsed.rs` names only what is reached anyway. That includes a lapsed grant that
   an edit reaches *only* through an anchor in excluded text, which the first fix missed.
3. **A member could stop two honest peers from syncing.** A set of links shared by many edits was weighed with its first
   user. By giving a third peer only those first users, an author made a relay's pack look light to the relay and be
   over the limit on arrival. It takes megabytes of links, so no random test would have got there. Reading found it.

One wrong guess was ours: that ZIP-215 refuses every signature made with a re-encoded key or R. With a key of small
order the hash does not matter, so 58 such cases are valid, alone and in a batch. Grants refuse those keys.

## Large traces and histories

A reviewer's concurrent trace with 200 agents did not finish in 100 seconds. The fault was the replay's: it kept 16
replicas, and made a fresh copy of the whole history for any version that none of them was behind. More replicas only
move that cliff. Now everything is signed in one dossier, and `trace/ruler.rs` finds what a version's positions mean by
counting along the engine's own order, at a cost of the difference between one version and the next. A test holds it to
what a real replica of that version finds, and the text still comes from a fresh replica that verified everything.

These generated traces have a known ending, and the new replay gave it each time. Each figure is one run on a busy machine.

| Trace | Before | After |
|---|---|---|
| 200 agents, 20 branches, 3,000 transactions, 1.8 million characters inserted or deleted | 22 s, 317 MB | 1.3 s, 74 MB |
| 400 agents, 100 branches, 10,000 transactions, 3.6 million characters | Stopped at 150 s | 5.5 s, 177 MB |
| 200 agents who merge at random, 50,000 keystrokes | Stopped at 100 s | 2.0 s, 63 MB |
| 3 agents, 300,000 keystrokes | 40 s, 376 MB | 8.9 s, 217 MB |

It also mended a wrong answer: the same patch by one agent on the same parents was one operation, and so was typed once.
Concurrent insertions at one place are ordered by id, so a trace whose ending depends on another order will not match.

`judge` refused an edit with over 256 new grants in its past, and an `after` or `keep` of over 16,384. Unlabelled edits
now carry the surplus, and a long `keep` is cut to its tips. With those limits lowered to 1 and 2 in the enacting code,
the vectors and 3,000 unruly histories still got the model's verdicts. Judging 5,000 random operations by 60 people takes
2.5 s, a thousand trustees 2.6 s, a chain of 3,000 admins 6.3 s, and 20,000 forks of one author 37 s. It still refuses
what the format cannot say: over 1,024 founders, or over 16,384 kept forks or concurrent permission heads.

## Can the tests fail?

`make mutants` breaks the engine in 17 ways. On the first run one survived: letting endorsements add to depth. The
generator almost never made a duel that depth decides, so we taught it to. That shifted the random histories, and a
different mutant survived, which one lucky seed had been catching. Both now have a history of their own. The lesson is
that a mutant caught by a single random test is not really caught.

## How much was run

| Run | Size | Result |
|---|---|---|
| `SEEDS=20 cargo test --release -p tideline-core-tests` | 10,000 unruly histories; 1,200 texts in three orders each; 800 sessions; 12,271 hostile packs accepted | No difference from the model |
| The sessions and hostile packs with `SEEDS=50` | 2,000 sessions; 31,807 hostile packs accepted | The same |
| `make fuzz FUZZ_SECONDS=90` | 37 million values; 15,238 packs | No failure |

The pack fuzzer manages only about 170 inputs a second, since each is signed, verified and relayed. Ninety seconds of it
is a smoke test. The text's model was written from the same description of the tree as the engine, so it checks the
engine against that description; the traces and the test of interleaving check the description.
