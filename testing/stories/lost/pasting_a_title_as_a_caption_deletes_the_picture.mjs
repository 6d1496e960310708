#!/usr/bin/env node
// Ann copies a heading's words, and pastes them as a picture's caption. The picture is deleted, and its line becomes a heading, with no notice.
// Promise: 50, 48.
// Right result: the picture stays, and the words are pasted.
// Cause: web/src/editor/insertion.ts `replacement` lets the first pasted paragraph bring its style to the start of any line but a note's, and a picture is only a style.
import { desk, spansOf, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { attach, picture, open, notices } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const exhibit = await attach(it, "plan.png", await picture(it, 100, 60, [["red", 0, 0, 100, 60]]));
  const ann = await write(it, [[FAULT ? "heading 1" : "", "The plan"], [`picture ${exhibit}`, ""], ["", "End."]]);
  await ann.select("The plan");
  await ann.press("Control+c");
  await ann.before("\nEnd");
  await ann.press("Control+v");
  const now = await ann.read();
  if (now.text.split("The plan").length !== 3) throw new Error(now.text);
  return spansOf(now, "paragraph").some(([, style]) => style === `picture ${exhibit}`) ? [] : [`she pasted a caption, and the picture is gone. Notice: "${await notices(it.page)}"`];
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
