#!/usr/bin/env node
// Ann selects cells across two rows, copies, and pastes over the same selection. Both rows are split, two rows become four, and the 400 that she never selected moves from Owed to Paid. Two rows are marked as ragged; the paste says nothing. Two cells pasted over a row's end join two rows into one.
// Promise: 50 (a paste never splits a row).
// Right result: the table is as it was; at the least, every row keeps three cells and 400 stays under Owed.
// Cause: web/src/editor/insertion.ts `isInRow` is false once a range passes its line's end, and editor/cell-bounds.ts clears the cells first only for a paste with no tab.
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { open } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const ann = await write(it, [["", "Intro."], ...["Item\tPaid\tOwed", "Rent\t100\t200", "Fees\t300\t400"].map((row) => ["row", row]), ["", "End."]]);
  await ann.select(FAULT ? "100\t200\nFees\t300" : "100\t200");
  await ann.press("Control+c");
  await ann.press("Control+v");
  const rows = (await ann.read()).text.split("\n").slice(1, -1).map((row) => row.split("\t"));
  return rows.every((row) => row.length === 3) && rows.some((row) => row[2] === "400") ? [] : [`the table reads ${JSON.stringify(rows)}`];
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
