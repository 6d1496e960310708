#!/usr/bin/env node
// Ann pastes two paragraphs, with a case's name in italics, into a footnote. The second becomes body text, though on screen it stands among the notes. In the Word file it is the document's last clause. Neither the paste nor the export says so. Without the italics both stay in the note.
// Promise: 50, 59, 48.
// Right result: both paragraphs are in the footnote.
// Cause: web/src/editor/insertion.ts `replacement` clears the paragraph style of all that is pasted, and `forNote` gives the note's back only to the first paragraph. A paste in a quotation loses its style likewise.
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { open, notices, exportForWord, unzipSync, strFromU8 } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const ann = await write(it, [["", "The tenant pays rent†."], ["note a", "He argues: "]], [["note", "†", "a"]]);
  await it.context.grantPermissions(["clipboard-read", "clipboard-write"]);
  const kinds = { "text/html": `<p>${FAULT ? "<i>Smith</i>" : "Smith"} applies.</p><p>No rent is due.</p>`, "text/plain": "Smith applies.\nNo rent is due." };
  await it.page.evaluate((kinds) => navigator.clipboard.write([new ClipboardItem(Object.fromEntries(Object.entries(kinds).map(([type, data]) => [type, new Blob([data], { type })])))]), kinds);
  await ann.press("Control+End");
  await ann.press("Control+v");
  if (!(await ann.read()).text.includes("No rent is due.")) throw new Error("nothing was pasted");
  const parts = unzipSync((await import("node:fs")).readFileSync(await exportForWord(it)));
  return strFromU8(parts["word/footnotes.xml"]).includes("No rent is due.") ? [] : [`"No rent is due." is in the body of the Word file. Notice: "${await notices(it.page)}"`];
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
