// The worker that finds the words in a Word file, an e-mail or a text. A colleague's file can take any
// time to parse, so that is done here, where the page can end it.

import { Parser } from "htmlparser2";
import PostalMime, { decodeWords } from "postal-mime";
import { DAMAGED, MISREAD, withinLimits } from "./limits";
import { readWord } from "./word-text";

const MOST_ATTACHMENTS = 100;
/** The fields of an e-mail that are read apart, or are only for programs. */
const USUAL_FIELD =
  /^(from|to|b?cc|subject|references|in-reply-to|return-path|received|(received|content|mime|message|dkim|arc|authentication|x)-[\w-]*)$/;
/** The place before each message of a mailbox but the first. */
const NEXT_MESSAGE = /(?<=\n)(?=From \S+ .*\d\d:\d\d.*\r?\n[\w-]+:)/;
/** A reply has these before every line that it quotes, where they would part a phrase. */
const REPEATED_QUOTING = /(?<=^>.*[^>\s] *\r?\n)(> ?)+/gm;
/** A saved page may have comments or a declaration before its first tag. */
const PREAMBLE = /\s*(<!--.*?-->|<\?xml.*?>)/gsy;
const PAGE = /^\s*<(!doctype html|html|head|body|meta|title|div|p|table|h1)[\s>]/i;
const BLOCK =
  /^(p|div|li|tr|h[\dr]|title|blockquote|d[dt]|pre|section|article|aside|nav|main|header|footer|address|(fig)?caption|summary|center)$/;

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
    gap: error instanceof RangeError ? "is too large once it is unpacked" : DAMAGED,
  });
  postMessage(await parse(job).then(withinLimits).catch(failed));
};

async function parse(job: Job): Promise<Parsed> {
  if ("word" in job) return readWord(job.word);
  if ("mail" in job) return readMailbox(job.mail);
  const isPage = PAGE.test(job.text.replace(PREAMBLE, ""));
  return { parts: paragraphsOf(isPage ? wordsOfPage(job.text) : job.text) };
}

function paragraphsOf(text: string): string[] {
  return text.split(/\n[ \t\r]*\n/).filter((it) => it.trim());
}

async function readMailbox(file: Blob): Promise<Parsed> {
  const bytes = await file.arrayBuffer();
  // This has one character for each byte.
  const source = new TextDecoder("latin1").decode(bytes);
  const messages = [];
  let at = 0;
  for (const { length } of source.startsWith("From ") ? source.split(NEXT_MESSAGE) : [source])
    messages.push(await readMail(bytes.slice(at, (at += length))));
  const parts = messages.flatMap((it) => it.parts);
  const attachments = messages.flatMap((it) => it.attachments);
  const isCut = attachments.splice(MOST_ATTACHMENTS).length > 0;
  if (isCut) return { parts, attachments, gap: `has more than ${MOST_ATTACHMENTS} attachments` };
  return {
    parts,
    attachments,
    gap: parts.some((it) => it.includes("\ufffd")) ? MISREAD : undefined,
  };
}

async function readMail(bytes: ArrayBuffer): Promise<{ parts: string[]; attachments: File[] }> {
  const mail = await PostalMime.parse(bytes);
  const people = [mail.from, mail.to, mail.cc, mail.bcc]
    .flat()
    .flatMap((it) => it?.group ?? it ?? []);
  const names = people.map(({ name, address }) => `${name} ${address ?? ""}`).join(", ");
  const fields = mail.headers
    .filter(({ key }) => !USUAL_FIELD.test(key))
    .map(({ key, value }) => `${key} ${value}`);
  // A memorandum may only look like an e-mail, and have its words in any field.
  const head = mail.headers.some(({ key }) => /^(mime-version|message-id|content-type)$/.test(key))
    ? [mail.subject ?? "", names, decodeWords(fields.join(" "))]
    : new TextDecoder()
        .decode(bytes)
        .split(/\n\r?\n/, 1)
        .map(decodeWords);
  const parts = [...head, ...paragraphsOf(mail.text?.replace(REPEATED_QUOTING, "") ?? "")];
  // The two forms of a message need not say the same.
  const plain = new Set(parts.map(squeezed));
  const others = paragraphsOf(wordsOfPage(mail.html ?? "")).filter(
    (it) => !plain.has(squeezed(it)),
  );
  const attachments = mail.attachments.map(
    ({ content, filename }) => new File([content as BlobPart], filename ?? ""),
  );
  return { parts: parts.concat(others), attachments };
}

function squeezed(text: string): string {
  return text.replace(/\s+/g, " ").trim();
}

/** The page is only parsed: nothing in it is run or fetched. */
function wordsOfPage(html: string): string {
  let [words, guides, isCode, isGuide] = ["", "", false, false];
  const mark = (name: string, isOpening: boolean) => {
    if (["script", "style"].includes(name)) isCode = isOpening;
    if (["rt", "rp"].includes(name)) isGuide = isOpening;
    if (BLOCK.test(name)) words += "\n\n";
    else if (/^(br|td|th|option|button)$/.test(name)) words += " ";
  };
  new Parser({
    onopentag: (name) => mark(name, true),
    onclosetag: (name) => mark(name, false),
    ontext: (text) => void (isGuide ? (guides += text) : (words += isCode ? "" : text)),
  }).end(html);
  return `${words}\n\n${guides}`;
}
