#!/usr/bin/env node
// Alt+Up takes a clause past another, and the editor puts their footnotes in order. If the moved note is as short as "At 12.", a comment on its words then says "The text is gone", though they show.
// Promise: 52 (comments follow moved text).
// Right result: the comment still quotes its words.
// Cause: web/src/editor/footnotes.ts `orderingOf` deletes and retypes the note in the same edit as the clause. The note is pasted with no newline of its own, and the peer took so few letters for keystrokes.
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { open } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const ann = await write(it, [["", "The rent is due monthly†."], ["", "The deposit is held in trust."], ["note a", "See the first schedule."]], [["note", "†", "a"]]);
  await ann.before("The deposit");
  await ann.press("End");
  await ann.press("Control+Alt+f");
  await it.page.keyboard.insertText(FAULT ? "At 12." : "Smith against Jones, at page 12.");
  await ann.select("12");
  await ann.press("Control+Alt+m");
  await it.page.getByLabel("Your comment").fill("Check this.");
  await it.page.getByRole("button", { name: "Comment", exact: true }).click();
  await it.page.locator("article.thread").waitFor();
  await ann.before("The deposit");
  await ann.press("Alt+ArrowUp");
  const { text } = await ann.read(), [{ quote }] = await it.peer.ask(`dossiers/${it.dossier}/comments`);
  if (!text.startsWith("The deposit")) throw new Error(text);
  return quote === "12" ? [] : [`the comment quotes "${quote}", in ${JSON.stringify(text)}`];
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
