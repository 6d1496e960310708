#!/usr/bin/env node
// Text with a picture is copied into a document of another dossier. The paste says nothing, and saves a picture that points at the first dossier's exhibit, so everyone sees "This picture is not among the exhibits" there for good. A link to an exhibit is pasted likewise.
// Promise: 50 (says what it left out).
// Right result: the picture comes too, or the paste says that it was left out.
// Cause: web/src/import/html.ts `styleOf` and `valuesOf` take any exhibit's id, and editor/transfers.ts `insertCarried` never asks whether this dossier has it.
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { attach, picture, open, notices } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const { page, peer } = it;
  const exhibit = await attach(it, "plan.png", await picture(it, 100, 60, [["red", 0, 0, 100, 60]]));
  const dossier = FAULT ? (await peer.ask("dossiers", { name: "appeal", trustees: [] })).dossier : it.dossier;
  const { op } = await peer.ask(`dossiers/${dossier}/filing`, { make: { name: "grounds", text: "" } });
  const ann = await write(it, [["", "The premises:"], [`picture ${exhibit}`, "Plan"], ["", "End."]]);
  await ann.press("Control+a");
  await ann.press("Control+c");
  await open({ page, dossier }, op);
  await page.locator(".cm-content").focus();
  await ann.press("Control+v");
  await page.getByText("The premises:").waitFor();
  const isShown = await page.locator(".cm-content .frame img").waitFor({ timeout: 3000 }).then(() => true, () => false), said = await notices(page);
  return isShown || /picture/i.test(said) ? [] : [`the paste has no picture. Notice: "${said}"`];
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
