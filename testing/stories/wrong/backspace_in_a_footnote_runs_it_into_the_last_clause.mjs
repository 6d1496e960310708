#!/usr/bin/env node
// One Backspace at the start of the first footnote's text makes it body text, joined to the last clause: "the sum of 400" and the note "12 Geo. 5" read "40012 Geo. 5". The reference stays, with no note, and nothing is said. Rows, items, quotations and captions are all guarded against this.
// Promise: 48, loosely: the guide does not say what Backspace does in a footnote.
// Right result: the note stays apart from the last clause.
// Cause: web/src/editor/commands.ts `removeStyle` and editor/tables.ts `keepCells` leave out notes, so the line feed that holds the note's style is deleted.
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { open } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const ann = await write(it, [["", "Pay† the sum of 400"], ["note a", "x12 Geo. 5"]], [["note", "†", "a"]]);
  await ann.before("12 Geo");
  await ann.press("Backspace", FAULT ? 2 : 1);
  const { text } = await ann.read();
  return text.includes("40012") ? [`the document reads ${JSON.stringify(text)}, and its footnote has no text`] : [];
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
