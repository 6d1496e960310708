#!/usr/bin/env node
// Ann types figures down the Owed column, with Enter after each. From the last row Enter goes to the first cell of the new row, so her figure lands under Item.
// Promise: 48 (GUIDE: Enter goes to the cell below, and adds a row at the end).
// Right result: the figure is under Owed.
// Cause: web/src/editor/tables.ts `enterCell` uses `rowBelow`, which always puts the cursor in the first cell, as Tab needs.
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { open } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const ann = await write(it, [["", "Intro."], ...["Item\tPaid\tOwed", "Rent\t100\t200", "Fees\t300\t400"].map((row) => ["row", row]), ["", "End."]]);
  await ann.before(FAULT ? "400" : "200");
  await ann.press("Enter");
  await it.page.keyboard.insertText("650");
  const row = (await ann.read()).text.split("\n").find((line) => line.includes("650")).split("\t");
  return row[2].includes("650") ? [] : [`Enter under Owed, then 650, gives the row ${JSON.stringify(row)}`];
}));

/** Opens a new document of [style, text] lines, with some [attribute, words, value], and gives ways to work on it by keyboard. */
async function write(it, lines, looks = []) {
  const text = lines.map(([, words]) => words).join("\n"), values = [], spans = [];
  const add = (attribute, from, length, value) => spans.push({ attribute, from, to: from + length, value: values.push(value) - 1 });
  lines.reduce((slot, [style, words]) => (style && add("paragraph", slot, 1, style), slot + words.length + 1), 0);
  for (const [attribute, words, value = "1"] of looks) add(attribute, text.indexOf(words) + 1, words.length, value);
  const { op: id } = await it.peer.ask(`dossiers/${it.dossier}/filing`, { make: { name: "lease", text, formats: { values, spans } } });
  await open(it, id);
  await it.page.locator(".cm-content").focus();
  const press = async (key, times = 1) => { while (times--) await it.page.keyboard.press(key); };
  const read = async () => (await sleep(800), it.peer.ask(`dossiers/${it.dossier}/history/${id}/1000000000`));
  const before = async (words) => { const at = (await read()).text.indexOf(words); if (at < 0) throw new Error(`no ${words}`); await press("Control+Home"); await press("ArrowRight", at); };
  const select = async (words) => { await before(words); await press("Shift+ArrowRight", words.length); };
  return { id, press, read, before, select };
}
