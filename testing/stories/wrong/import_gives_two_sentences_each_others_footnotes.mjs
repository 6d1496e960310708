#!/usr/bin/env node
// In an exported file, Ann swaps two sentences of a paragraph, and puts the † of each after its full stop. Once that is imported, each sentence refers to the other's footnote, and nothing says so.
// With CONTROL=1 the sentences keep their order.
// Promise: 68, 67.
// Right result: each sign refers to its own note, or to none with a warning.
// Cause: tideline content/carried_formats/mod.rs `follow_daggers` deals a line's lost notes to its new daggers in their old order, whatever words those follow.
import { desk, spansOf, verdict, FAULT } from "../lib/desk.mjs";
import { reimport } from "../lib/reimports.mjs";
const [RENT, PETS] = ["Rent is due each month", "Pets are banned from the flat"];
verdict(await desk(async (ann) => {
  const order = FAULT ? [PETS, RENT] : [RENT, PETS];
  const { lease, said } = await reimport(ann, `${RENT}[^1]. ${PETS}[^2].\n\n[^1]: Rent excludes charges.\n\n[^2]: Pets include birds.`,
    (text) => text.replace(`${RENT}†. ${PETS}†.`, `${order[0]}.† ${order[1]}.†`));
  const { text, formats: { values, spans } } = lease;
  const noteOf = (name) => text.slice(spans.find(({ value }) => values[value] === `note ${name}`).from).split("\n")[0];
  const notes = spansOf(lease, "note").map(([, name]) => noteOf(name));
  const isWrong = notes.length === 2 && !notes[0].startsWith(order[0].slice(0, 4));
  return isWrong && !/footnote/.test(said) ? [`"${order[0]}" refers to the other's note, "${notes[0]}", after "${said}"`] : [];
}));
