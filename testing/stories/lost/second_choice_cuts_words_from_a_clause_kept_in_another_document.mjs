#!/usr/bin/env node
// Ann moves a clause to another document while Ben changes its last word and adds a sentence. Each document has a card. She chooses his wording in the first, which puts the clause back there, and then his wording in the second. That cuts his words out of the first, which is left reading "held by " with no mark.
// With CONTROL=1 she chooses in the second document first.
// Promise: 60 (a choice changes nothing else), 61, 34.
// Right result: a clause that she chose to keep stays whole.
// Cause: tideline-core dossier/merge/collision/moved_lines/stale.rs left the old place a card of its own, but its `remains` still counted letters that a choice on that card has kept, so the move's choice deleted them.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague, replace, textOf } from "../lib/albums.mjs";
const CLAUSE = "The deposit is 21 days of rent, held by Smith.\n", HIS = "Jones. It earns no interest.";
verdict(await desk(async (ann) => {
  const { peer, dossier } = ann;
  await ask(ann, "filing", { make: { name: "second", text: "Schedule of terms.\nKeys are held by the agent." } });
  const ben = await colleague(ann);
  replace(ben, "Smith.", HIS);
  replace(ann, CLAUSE, "");
  await ask(ann, "edit", { document: "second", at: 19, delete: 0, insert: CLAUSE });
  ben.sync();
  for (const name of FAULT ? ["first", "second"] : ["second", "first"]) {
    const card = peer.cli("collisions", dossier).split("\n\n").find((it) => it.includes(`In "${name}"`));
    if (card) peer.cli("choose", dossier, card.slice(0, 12), /(\d)\. As [^\n]*Ben/.exec(card)[1]);
  }
  const text = textOf(ann), isCut = text.includes("The deposit") && !text.includes(HIS);
  return isCut && !(await ask(ann, "collisions")).total ? [`her second choice has cut the clause, with no mark: ${JSON.stringify(text)}`] : [];
}, `The rent is due monthly.\n${CLAUSE}Notice is given in writing.\nSigned.`));
