// The words in a file: a PDF, a Word document, an e-mail with its attachments, a web page or plain
// text. Its kind goes by its bytes, since anyone can rename an exhibit.

import { Parser } from "htmlparser2";
import { Part } from "../import/docx-package";
import { type Element, parseXml } from "../import/docx-xml";
import { post } from "../peer/client";
import { typeOf } from "./files";

/** A PDF that takes longer to read is passed over. */
const PATIENCE_MS = 20_000;
/** Any larger file of no known kind is likelier a recording than a text. */
const TEXT_BYTES = 16 << 20;
/** How many e-mails deep an attachment is still read. */
const DEEPEST = 3;
const HEAD_BYTES = 64 << 10;
/** The fields of an e-mail that are read apart, or are only for programs. */
const USUAL_FIELD =
  /^(from|to|b?cc|subject|references|in-reply-to|return-path|(received|content|mime|message|dkim|arc|authentication|x)(-[\w-]*)?)$/;

export interface Reading {
  /** The pages of a PDF, or the paragraphs of anything else. */
  parts: string[];
  isPdf?: boolean;
  /** Why some or all of its words are missing, if they are. It follows the file's name. */
  gap?: string;
}

const UNKNOWN = "is not a PDF, a Word document, an e-mail or plain text";

export async function read(file: Blob, depth = 0): Promise<Reading> {
  const type = await typeOf(file);
  if (type.startsWith("image/")) return { parts: [], gap: "is a picture" };
  const isPdf = type === "application/pdf";
  const damaged = (): Reading => ({ parts: [], isPdf, gap: "is damaged, locked or too large" });
  if (isPdf) return readPdf(file).catch(damaged);
  const head = await file.slice(0, HEAD_BYTES).text();
  if (head.startsWith("PK\x03\x04")) return readWord(file).catch(damaged);
  if (isMail(head) && depth < DEEPEST) return readMail(file, depth).catch(damaged);
  if (file.size > TEXT_BYTES) return { parts: [], gap: "is too large" };
  const decoded = await post("decode", file).catch(() => undefined);
  if (!decoded) return { parts: [], gap: UNKNOWN };
  const isPage = /^\s*<(!doctype html|html)\b/i.test(decoded.text);
  const gap = isMail(head) ? "has an e-mail that is nested too deeply" : undefined;
  return { parts: paragraphsOf(isPage ? wordsOfPage(decoded.text) : decoded.text), gap };
}

function paragraphsOf(text: string): string[] {
  return text.split(/\n[ \t\r]*\n/).filter((it) => it.trim());
}

async function readPdf(file: Blob): Promise<Reading> {
  const pdf = new (await import("./pdf")).Pdf(file);
  const readAll = async () => {
    const parts = [];
    for (let number = 1; number <= (await pdf.pages()); number++)
      parts.push(await pdf.text(number));
    // A page with no text may be a scan among pages that were typed.
    const gap = parts.every((it) => it.trim())
      ? undefined
      : "has pages without text, as a scan does";
    return { parts, isPdf: true, gap };
  };
  const giveUp = new Promise<never>((_, reject) => setTimeout(reject, PATIENCE_MS));
  return Promise.race([readAll(), giveUp]).finally(() => pdf.close());
}

/** Unlike an import, this takes in headers, comments and what tracked changes have deleted. */
async function readWord(file: Blob): Promise<Reading> {
  const main = Part.main(new Uint8Array(await file.arrayBuffer()));
  if (main.root.name !== "w:document") return { parts: [], gap: UNKNOWN };
  const margins = main.root.find("w:headerReference", "w:footerReference");
  const targets = new Set(margins.map(({ attributes }) => main.target(attributes["r:id"])));
  const roots = [
    main.root,
    ...["footnotes", "endnotes", "comments"].map((role) => main.related(role).root),
    ...[...targets].flatMap((target) => (target && main.file(target)) || []).map(parseXml),
  ];
  const deletions = roots.flatMap((root) => root.find("w:del"));
  const parts = [
    ...roots.flatMap((root) => paragraphsOf(wordsOfElement(root))),
    ...deletions.map((it) =>
      it
        .find("w:delText")
        .map(({ text }) => text)
        .join(""),
    ),
  ];
  const hasOthers = main.root.find("a:blip", "v:imagedata", "w:object", "w:altChunk").length > 0;
  return { parts, gap: hasOthers ? "has pictures or other files in it" : undefined };
}

function wordsOfElement({ name, text, children }: Element): string {
  if (["w:t", "m:t", "a:t"].includes(name)) return text;
  if (["w:tab", "w:br", "w:cr"].includes(name)) return " ";
  if (name === "w:noBreakHyphen") return "-";
  return children.map(wordsOfElement).join("") + (name === "w:p" ? "\n\n" : "");
}

function isMail(head: string): boolean {
  const [headers] = head.split(/\r?\n\r?\n/, 1);
  const beginsWithField = /^(From |[\w-]+:)/.test(headers);
  return (
    beginsWithField && /^(from|received|mime-version|message-id|content-type):/im.test(headers)
  );
}

async function readMail(file: Blob, depth: number): Promise<Reading> {
  const mail = await (await import("postal-mime")).default.parse(await file.arrayBuffer());
  const people = [mail.from, mail.to, mail.cc, mail.bcc]
    .flat()
    .flatMap((it) => it?.group ?? it ?? []);
  const names = people.map(({ name, address }) => `${name} ${address ?? ""}`).join(", ");
  // A memorandum may only look like an e-mail, and have its words where the other fields would be.
  const fields = mail.headers
    .filter(({ key }) => !USUAL_FIELD.test(key))
    .map(({ key, value }) => `${key} ${value}`);
  const parts = [mail.subject ?? "", names, fields.join(" "), ...paragraphsOf(mail.text ?? "")];
  // The two forms of a message need not say the same.
  const plain = new Set(parts.map(squeezed));
  const others = [
    paragraphsOf(wordsOfPage(mail.html ?? "")).filter((it) => !plain.has(squeezed(it))),
  ];
  let gap: string | undefined;
  for (const { content, filename } of mail.attachments) {
    const attached = await read(new Blob([content as BlobPart]), depth + 1);
    others.push([filename ?? ""], attached.parts);
    if (attached.gap) gap = `has an attachment that ${attached.gap}`;
  }
  return { parts: [parts, ...others].flat(), gap };
}

function squeezed(text: string): string {
  return text.replace(/\s+/g, " ").trim();
}

/** The page is only parsed: nothing in it is run or fetched. */
function wordsOfPage(html: string): string {
  let [words, isCode] = ["", false];
  const mark = (name: string, isOpening: boolean) => {
    if (["script", "style"].includes(name)) isCode = isOpening;
    if (/^(p|div|li|tr|h\d|title|blockquote)$/.test(name)) words += "\n\n";
    else if (/^(br|td|th)$/.test(name)) words += " ";
  };
  new Parser({
    onopentag: (name) => mark(name, true),
    onclosetag: (name) => mark(name, false),
    ontext: (text) => void (words += isCode ? "" : text),
  }).end(html);
  return words;
}
