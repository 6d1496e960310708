# Checking the engine

## The problem

If two honest peers disagree, a dossier forks for ever. The engine decides incrementally, in ranges, over two logs an
author, and none of that looks like the rule. Comparing replicas with each other is not enough: they can agree on a
wrong answer.

## What we built

`tideline-model` was written from the rule's text alone, by someone who had not seen the engine, with every past as an
explicit set. `tideline-check` holds the engine to it in three ways, because each misses what another finds.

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

## Can the tests fail?

`make mutants` breaks the engine in 17 ways. On the first run one survived: letting endorsements add to depth. The
generator almost never made a duel that depth decides, so we taught it to. That shifted the random histories, and a
different mutant survived, which one lucky seed had been catching. Both now have a history of their own. The lesson is
that a mutant caught by a single random test is not really caught.

## How much was run

| Run | Size | Result |
|---|---|---|
| `SEEDS=20 cargo test --release -p tideline-check` | 10,000 unruly histories; 1,200 texts in three orders each; 800 sessions; 12,271 hostile packs accepted | No difference from the model |
| The sessions and hostile packs with `SEEDS=50` | 2,000 sessions; 31,807 hostile packs accepted | The same |
| `make fuzz FUZZ_SECONDS=90` | 37 million values; 15,238 packs | No failure |

The pack fuzzer manages only about 170 inputs a second, since each is signed, verified and relayed. Ninety seconds of it
is a smoke test. The text's model was written from the same description of the tree as the engine, so it checks the
engine against that description; the traces and the test of interleaving check the description.
