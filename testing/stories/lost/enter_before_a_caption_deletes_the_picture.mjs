#!/usr/bin/env node
// Enter at the start of a picture's caption, to make room above it, deletes the picture from the document for everyone. The caption stays as plain text, and nothing is said.
// Promise: 48, 1.
// Right result: the picture stays, with its caption.
// Cause: web/src/editor/state.ts `spansToSet` (isPushedDown) moves the picture's style to the second line, and editor/commands.ts `newParagraph` then overwrites that with `nextStyle`, which it spares only a heading.
import { desk, spansOf, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { attach, picture, open, notices } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const exhibit = await attach(it, "plan.png", await picture(it, 100, 60, [["red", 0, 0, 100, 60]]));
  const ann = await write(it, [["", "The premises:"], [`picture ${exhibit}`, "Plan"], ["", "End."]]);
  await ann.before("Plan");
  if (!FAULT) await ann.press("End");
  await ann.press("Enter");
  const now = await ann.read();
  if (now.text.split("\n").length !== 4) throw new Error("Enter added no line");
  return spansOf(now, "paragraph").some(([, style]) => style === `picture ${exhibit}`) ? [] : [`after one Enter the document has no picture. Notice: "${await notices(it.page)}"`];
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
