#!/usr/bin/env node
// A lease has a defined term twice, as „Mieter“ and as "Mieter". Find counts one "Mieter", and Replace all renames only that.
// Both were found before Find and Search shared one table.
// Promise: 48 (find and replace, whichever quotation marks were typed).
// Right result: both are replaced.
// Cause: web/src/editor/plain-query.ts folds words by text/letters.json, which lacks the „ of its own list ALIKE.
// CONTROL=1: the term has English curly marks.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { sheet } from "../lib/sheets.mjs";
verdict(await desk(async (it) => {
  const lease = await sheet(it, [["", `Herr Roth ist der ${FAULT ? "„Mieter“" : "“Mieter”"}.`], ["", 'Der "Mieter" zahlt.']]);
  const text = await lease.replaceAll('"Mieter"', '"Pächter"', "word");
  return text.includes("Mieter") ? [`the term was passed over: ${JSON.stringify(text)}`] : [];
}));
