#!/usr/bin/env node
// A document ends in a picture with no caption, as it does just after one is inserted. Delete on the blank line above it removes the picture, and leaves the blank line. Deleting a whole clause there takes the picture too. Nothing is said.
// Promise: 48, 49.
// Right result: the blank line goes, and the picture stays.
// Cause: web/src/editor/state.ts `spansToSet`: `isLeft` is false for an empty last line, so the picture's style goes with its line feed.
import { desk, spansOf, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { attach, picture, open } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const exhibit = await attach(it, "plan.png", await picture(it, 100, 60, [["red", 0, 0, 100, 60]]));
  const ann = await write(it, [["", "Signed:"], ["", ""], [`picture ${exhibit}`, ""], ...(FAULT ? [] : [["", "Ann"]])]);
  await ann.before("\n\n");
  await ann.press("ArrowRight");
  await ann.press("Delete");
  const now = await ann.read();
  if (now.text !== (FAULT ? "Signed:\n" : "Signed:\n\nAnn")) throw new Error(now.text);
  return spansOf(now, "paragraph").some(([, style]) => style === `picture ${exhibit}`) ? [] : ["she deleted the blank line above the picture, and the picture went instead"];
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
