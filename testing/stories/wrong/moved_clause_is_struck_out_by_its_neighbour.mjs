#!/usr/bin/env node
// Ann cuts a live clause, and pastes it as a whole line above one that is struck out. The live clause is now struck out too, with no notice. The same goes for a sentence pasted after struck words. With one bold word in it, it stays live.
// Promise: 50 (a paste keeps formatting), 47.
// Right result: the clause stays live.
// Cause: web/src/editor/transfers.ts `copy` writes no HTML for text with no formatting, so its paste counts as typing, and takes its neighbour's emphases (editor/state.ts `emphasisAt`).
import { desk, spansOf, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { open } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const lines = ["Terms.", "Pets are allowed.", "No subletting.", "End."].map((words) => ["", words]);
  const ann = await write(it, lines, [["strike", "Pets are allowed."], ...(FAULT ? [] : [["bold", "No"]])]);
  await ann.select("No subletting.\n");
  await ann.press("Control+x");
  await ann.before("Pets");
  await ann.press("Control+v");
  const now = await ann.read(), struck = spansOf(now, "strike").map(([words]) => words).join("");
  if (now.text !== "Terms.\nNo subletting.\nPets are allowed.\nEnd.") throw new Error(now.text);
  return struck.includes("subletting") ? [`the clause was only moved, and now this is struck out: ${JSON.stringify(struck)}`] : [];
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
