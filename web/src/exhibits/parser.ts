// The worker that finds the words in a Word file, an e-mail or a text. A colleague's file can take any
// time to parse, so that is done here, where the page can end it.

import { Parser } from "htmlparser2";
import PostalMime from "postal-mime";
import { Part } from "../import/docx-package";
import { type Element, parseXml } from "../import/docx-xml";
import { DAMAGED, TOO_LARGE, withinLimits } from "./limits";

const MOST_ATTACHMENTS = 100;
/** What has words that are not read. */
const EMBEDDED = ["a:blip", "v:imagedata", "w:object", "w:altChunk", "c:chart", "dgm:relIds"];
/** The fields of an e-mail that are read apart, or are only for programs. */
const USUAL_FIELD =
  /^(from|to|b?cc|subject|references|in-reply-to|return-path|(received|content|mime|message|dkim|arc|authentication|x)(-[\w-]*)?)$/;

export type Job = { word: Blob } | { mail: Blob } | { text: string };

export interface Parsed {
  parts: string[];
  attachments?: File[];
  /** Why some or all of its words are missing, if they are. It follows the file's name. */
  gap?: string;
}

onmessage = async ({ data: job }: MessageEvent<Job>) => {
  const failed = (error: unknown): Parsed => ({
    parts: [],
    gap: error instanceof RangeError ? TOO_LARGE : DAMAGED,
  });
  postMessage(await parse(job).then(withinLimits).catch(failed));
};

async function parse(job: Job): Promise<Parsed> {
  if ("word" in job) return readWord(job.word);
  if ("mail" in job) return readMail(job.mail);
  const isPage = /^\s*<(!doctype html|html)\b/i.test(job.text);
  return { parts: paragraphsOf(isPage ? wordsOfPage(job.text) : job.text) };
}

function paragraphsOf(text: string): string[] {
  return text.split(/\n[ \t\r]*\n/).filter((it) => it.trim());
}

/** Unlike an import, this takes in headers, comments and what tracked changes have deleted. */
async function readWord(file: Blob): Promise<Parsed> {
  const main = Part.main(new Uint8Array(await file.arrayBuffer()));
  if (main.root.name !== "w:document")
    return { parts: [], gap: "is an archive, and not a Word document" };
  const margins = main.root.find("w:headerReference", "w:footerReference");
  const targets = margins.flatMap(({ attributes }) => main.target(attributes["r:id"]) ?? []);
  const roots = [
    main.root,
    ...["footnotes", "endnotes", "comments"].map((role) => main.related(role).root),
    ...[...new Set(targets.flatMap((target) => main.file(target) ?? []))].map(parseXml),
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
  const hasOthers = roots.some((root) => root.find(...EMBEDDED).length > 0);
  return { parts, gap: hasOthers ? "has pictures, charts or other files in it" : undefined };
}

function wordsOfElement({ name, text, children }: Element): string {
  if (["w:t", "m:t", "a:t"].includes(name)) return text;
  if (["w:tab", "w:br", "w:cr"].includes(name)) return " ";
  if (name === "w:noBreakHyphen") return "-";
  return children.map(wordsOfElement).join("") + (name === "w:p" ? "\n\n" : "");
}

async function readMail(file: Blob): Promise<Parsed> {
  const mail = await PostalMime.parse(await file.arrayBuffer());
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
  const others = paragraphsOf(wordsOfPage(mail.html ?? "")).filter(
    (it) => !plain.has(squeezed(it)),
  );
  const attachments = mail.attachments
    .slice(0, MOST_ATTACHMENTS)
    .map(({ content, filename }) => new File([content as BlobPart], filename ?? ""));
  const isCut = mail.attachments.length > MOST_ATTACHMENTS;
  const gap = isCut ? `has more than ${MOST_ATTACHMENTS} attachments` : undefined;
  return { parts: parts.concat(others), attachments, gap };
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
