#!/usr/bin/env node
// Ann comments "I approve this." on a clause, which is then deleted. The editor says that its text is gone. Export with comments pins it on the next clause, "Rent is 900.", with no word of that in the file or the notice.
// Promise: 59, 52.
// Right result: the comment in the file says that its text is gone, or it is left out and the notice says so.
// Cause: web/src/export/docx-comments.ts `withComments` gives a thread with no quote an empty range at its old place.
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { open, notices, unzipSync, strFromU8 } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const { page, place } = it, ann = await write(it, [["", "Pets are allowed."], ["", "Rent is 900."]]);
  await ann.select("Pets are allowed.");
  await ann.press("Control+Alt+m");
  await it.page.getByLabel("Your comment").fill("I approve this.");
  await it.page.getByRole("button", { name: "Comment", exact: true }).click();
  await it.page.locator("article.thread").waitFor();
  await ann.select("Pets are allowed.\n");
  if (FAULT) await ann.press("Delete");
  await ann.read();
  await page.getByRole("button", { name: "File", exact: true }).click();
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Export with comments (.docx)", { exact: true }).click()]);
  await download.saveAs(`${place}/out.docx`);
  const parts = unzipSync((await import("node:fs")).readFileSync(`${place}/out.docx`)), words = (xml) => xml.replace(/<[^>]*>/g, "");
  const clause = words(strFromU8(parts["word/document.xml"]).split("</w:p>").find((xml) => xml.includes("commentReference")) ?? "");
  const said = clause && words(strFromU8(parts["word/comments.xml"]));
  return clause.includes("900") && said === "I approve this." ? [`in the Word file Ann says "${said}" of "${clause}" Notice: "${await notices(page)}"`] : [];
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
