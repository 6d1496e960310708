#!/usr/bin/env node
// Replace all of the expression `Tenant (.*) it` by `Lessee $1 it` makes a struck "not" inside the group live, and turns a footnote's reference there into a bare dagger, so that exports leave the note out. There is no notice.
// Promise: 48, 47.
// Right result: what `$1` keeps, keeps its striking and its footnote.
// Cause: web/src/editor/finding.ts leaves expressions to CodeMirror, which retypes the whole match; editor/state.ts `spansToSet` gives all of it the emphases of its first letter.
import { desk, spansOf, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { open } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const ann = await write(it, [["", "The Tenant shall not repair† it."], ["note a", "Save for the roof."]], [["strike", "not "], ["note", "†", "a"]]);
  const box = (name) => it.page.locator(`.cm-search input[name=${name}]`);
  await ann.press("Control+f");
  await box("search").fill(FAULT ? "Tenant (.*) it" : "Tenant");
  await box("replace").fill(FAULT ? "Lessee $1 it" : "Lessee");
  await box("re").check();
  await it.page.locator(".cm-search [name=replaceAll]").click();
  const now = await ann.read();
  if (!now.text.startsWith("The Lessee shall not repair† it.")) throw new Error(now.text);
  return [...(spansOf(now, "note").length ? [] : ["the footnote has lost its reference"]), ...(spansOf(now, "strike").length ? [] : ['the struck "not" is live: "The Lessee shall not repair"'])];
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
