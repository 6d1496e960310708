// A contract that goes to the other side as a Word file, is marked up there, and comes back.
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { run, sleep } from "./desk.mjs";
const { unzipSync, zipSync, strFromU8, strToU8 } = createRequire(`${process.env.TIDELINE_WEB ?? `${process.cwd()}/web`}/`)("fflate");

const CY = 'w:author="Cy" w:date="2026-03-02T10:00:00Z"';
let ids = 900;
/** Words that Cy adds or deletes, with tracking on. */
export const added = (words) => `<w:ins w:id="${ids++}" ${CY}>${run(words)}</w:ins>`;
export const deleted = (words) => `<w:del w:id="${ids++}" ${CY}><w:r><w:delText xml:space="preserve">${words}</w:delText></w:r></w:del>`;

export async function until(condition, what) {
  for (let tries = 0; tries < 600; tries++, await sleep(100)) if (await condition()) return;
  throw new Error(`never happened: ${what}`);
}

/** A Word file, as the other side changes it. */
export class Copy {
  constructor(bytes) { this.parts = unzipSync(bytes); }
  read(name = "word/document.xml") { return this.parts[name] ? strFromU8(this.parts[name]) : ""; }
  change(old, now, name = "word/document.xml") {
    const changed = this.read(name).replace(old, now);
    if (changed === this.read(name)) throw new Error(`no ${old} in ${this.read(name)}`);
    this.parts[name] = strToU8(changed);
  }
  /** Puts some XML in place of some words of a run. */
  replace(words, xml) {
    const place = new RegExp(`(<w:t(?: [^>]*)?>[^<]*?)${words.replace(/[.()[\]]/g, "\\$&")}`);
    this.change(place, (_, before) => `${before}</w:t></w:r>${xml}<w:r><w:t xml:space="preserve">`);
  }
  comment(words, text) {
    const id = ids++;
    this.replace(words, `<w:commentRangeStart w:id="${id}"/>${run(words)}<w:commentRangeEnd w:id="${id}"/><w:r><w:commentReference w:id="${id}"/></w:r>`);
    if (!this.parts["word/comments.xml"]) {
      this.parts["word/comments.xml"] = strToU8('<w:comments xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"></w:comments>');
      this.change("</Relationships>", '<Relationship Id="rId900" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/comments" Target="comments.xml"/>$&', "word/_rels/document.xml.rels");
      this.change("</Types>", '<Override PartName="/word/comments.xml" ContentType="application/vnd.openxmlformats-officedocument.wordprocessingml.comments+xml"/>$&', "[Content_Types].xml");
    }
    this.change("</w:comments>", `<w:comment w:id="${id}" ${CY}><w:p>${run(text)}</w:p></w:comment>$&`, "word/comments.xml");
  }
  get bytes() { return Buffer.from(zipSync(this.parts)); }
}

/** Opens a new document of [style, text] lines, with some [attribute, words, value]. */
export async function contract({ page, peer, dossier }, lines, looks = [], name = "lease") {
  const ask = (path, body) => peer.ask(`dossiers/${dossier}/${path}`, body);
  const first = lines.map(([, words]) => words).join("\n"), values = [], spans = [];
  const add = (attribute, from, length, value) => spans.push({ attribute, from, to: from + length, value: values.push(value) - 1 });
  lines.reduce((slot, [style, words]) => (style && add("paragraph", slot, 1, style), slot + words.length + 1), 0);
  for (const [attribute, words, value] of looks) add(attribute, first.indexOf(words) + 1, words.length, value);
  const { op: document } = await ask("filing", { make: { name, text: first, formats: { values, spans } } });
  const text = () => peer.cli("cat", dossier, name);
  const suggestions = async () => (await ask(`suggestions?document=${document}`)).listed;
  /** Loads the page afresh, so that it shows all that is saved. */
  const show = async () => {
    await page.evaluate((hash) => { location.hash = hash; }, `#/${dossier}/write/${document}`);
    await page.reload();
    await page.locator(".cm-content", { hasText: /\w+/.exec(text())[0] }).waitFor();
  };
  await show();
  return {
    ask, document, text, suggestions, show,
    suggest: (old, insert, after = "") => ask("suggestions", { document, at: text().indexOf(after + old) + after.length, delete: old.length, insert }),
    edit: (old, insert) => ask("edit", { document: name, at: text().indexOf(old), delete: old.length, insert }),
    comments: async () => (await ask("comments")).filter((it) => it.document === document),
    acceptAll: () => peer.cli("accept", dossier, "--all", "--document", name),
    async send(button = "Export with suggestions and comments (.docx)") {
      await show();
      await page.getByRole("button", { name: "File", exact: true }).click();
      const [download] = await Promise.all([page.waitForEvent("download"), page.getByText(button, { exact: true }).click()]);
      return new Copy(readFileSync(await download.path()));
    },
    /** Imports it into this document, and gives all that the editor then says. */
    async receive(copy) {
      await show();
      await page.getByRole("button", { name: "Import", exact: true }).first().click();
      const dialog = page.getByRole("dialog");
      await dialog.locator("input[type=file]").setInputFiles({ name: `${name}.docx`, mimeType: "application/octet-stream", buffer: copy.bytes });
      await dialog.getByLabel("Bring it into").selectOption(document);
      await dialog.getByRole("button", { name: "Import", exact: true }).click();
      const notice = page.locator(".notices .notice p", { hasText: "came in" }).or(dialog.getByRole("alert").filter({ hasText: /\w/ }));
      return notice.first().textContent();
    },
  };
}

/** Puts the cursor at the start of the text, in Editing or Suggesting, and presses some keys. */
export async function begin(page, mode, keys = "") {
  await page.getByRole("button", { name: mode, exact: true }).click();
  await page.locator(".cm-content[contenteditable=true]").focus();
  for (const key of `Control+Home ${keys}`.trim().split(" ")) await page.keyboard.press(key);
}

/** The lines on screen, each after its number. */
export const linesOn = (page) => page.locator(".cm-line").evaluateAll((all) => all.map((it) => `${it.dataset.label ?? ""} ${it.textContent}`.trim()));

export const LEASE = [["", "The rent is 400 pounds."], ["", "The term is one year."], ["", "Pets are allowed."], ["", "Signed."]];
/** Its last clause refers to the second, if it is given `REFERENCE`. */
export const CLAUSES = [["heading 1", "Lease"], ...["Rent is due.", "A deposit is held.", "Notice is written.", "The guarantor answers for clause §."].map((it) => ["number 0", it])];
export const REFERENCE = [["anchor", "A deposit is held.", "100000000001"], ["link", "§", "#100000000001"]];
