#!/usr/bin/env node
// In an exported file, Ann makes "The rent† and the deposit†" into "The deposit† and the rent†". Each then referred to the other's footnote, and nothing said so.
// With CONTROL=1 they keep their order.
// Promise: 68, 67.
// Right result: each sign refers to its own note, or to none with a warning.
// Cause: the two words were replaced and the signs were kept, with their notes. That is now marked.
import { desk, spansOf, verdict, FAULT } from "../lib/desk.mjs";
import { reimport } from "../lib/reimports.mjs";
verdict(await desk(async (ann) => {
  const [one, other] = FAULT ? ["deposit", "rent"] : ["rent", "deposit"];
  const { lease, said } = await reimport(ann, "The rent[^1] and the deposit[^2] are due.\n\n[^1]: rent excludes charges.\n\n[^2]: deposit is returned.",
    (text) => text.replace("rent† and the deposit† are due", `${one}† and the ${other}† are now due`));
  const { text, formats: { values, spans } } = lease;
  const noteOf = (name) => text.slice(spans.find(({ value }) => values[value] === `note ${name}`).from).split("\n")[0];
  const notes = spansOf(lease, "note").map(([, name]) => noteOf(name));
  const isWrong = notes.length === 2 && !notes[0].startsWith(one);
  return isWrong && !/footnote/.test(said) ? [`"${one}" refers to the other's note, "${notes[0]}", after "${said}"`] : [];
}));
