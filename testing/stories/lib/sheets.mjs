// A formatted document in the editor: replacing in it, commenting on it, and exporting its comments.
import { readFileSync } from "node:fs";
import { sleep } from "./desk.mjs";
import { open, strFromU8, unzipSync } from "./papers.mjs";

/** Opens a new document of [style, text] lines, with some [attribute, words, value]. */
export async function sheet(desk, lines, looks = []) {
  const { page, peer, dossier, place } = desk, ask = (path, body) => peer.ask(`dossiers/${dossier}/${path}`, body);
  const text = lines.map(([, words]) => words).join("\n"), values = [], spans = [];
  const add = (attribute, from, length, value) => spans.push({ attribute, from, to: from + length, value: values.push(value) - 1 });
  lines.reduce((slot, [style, words]) => (style && add("paragraph", slot, 1, style), slot + words.length + 1), 0);
  for (const [attribute, words, value] of looks) add(attribute, text.indexOf(words) + 1, words.length, value);
  const { op: document } = await ask("filing", { make: { name: "lease", text, formats: { values, spans } } });
  await open(desk, document);
  await page.locator(".cm-content", { hasText: /\w+/.exec(text)[0] }).waitFor();
  return {
    /** Replaces with one of the boxes ticked, and gives the text once a change is saved. */
    async replaceAll(old, words, option) {
      const box = (name) => page.locator(`.cm-search [name=${name}]`).first();
      await page.locator(".cm-content[contenteditable=true]").press("Control+f");
      await box("search").fill(old);
      await box("replace").fill(words);
      await box(option).check();
      await box("replaceAll").click();
      for (let tries = 0; tries < 600; tries++, await sleep(100)) {
        const saved = peer.cli("cat", dossier, "lease");
        if (saved !== text) return saved;
      }
      throw new Error("nothing was replaced");
    },
    async comment(words) {
      const { operations } = await ask("status"), from = text.indexOf(words);
      await ask("comments", { comment: { document, operations, from, to: from + words.length, text: "Is this so?" } });
      await page.getByRole("button", { name: /comment/i }).filter({ hasText: "1" }).waitFor();
    },
    /** The Word file's path, and a way to read each of its parts. */
    async exportWithComments() {
      const path = `${place}/out.docx`;
      await page.getByRole("button", { name: "File", exact: true }).click();
      const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Export with comments (.docx)", { exact: true }).click()]);
      await download.saveAs(path);
      const parts = unzipSync(readFileSync(path));
      return { path, part: (name) => (parts[name] ? strFromU8(parts[name]) : "") };
    },
  };
}
