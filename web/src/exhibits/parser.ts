// The worker that finds the words in a Word file, an e-mail or a text. A colleague's file can take any
// time to parse, so that is done here, where the page can end it.

import PostalMime, { decodeWords } from "postal-mime";
import { DAMAGED, MISREAD, withinLimits } from "./limits";
import { readPage } from "./page-text";
import { paragraphsOf, STROKE } from "./quoting";
import { readWord } from "./word-text";

const MOST_ATTACHMENTS = 100;
/** The fields of an e-mail that are read apart, or are only for programs. */
const USUAL_FIELD =
  /^(from|to|b?cc|subject|references|in-reply-to|return-path|received|(received|content|mime|message|dkim|arc|authentication|x)-[\w-]*)$/;
/** The place before each message of a mailbox but the first. */
const NEXT_MESSAGE = /(?<=\n)(?=From \S+ .*\d\d:\d\d.*\r?\n[\w-]+:)/;
/** A reply has these before every line that it quotes, where they would part a phrase. */
const REPEATED_QUOTING = /(?<=^>.*[^>\s] *\r?\n)(> ?)+/gm;
/** What the plain form of a message adds for line breaks, emphasis and quoting. */
const LAYOUT = /[\s*_>^~]/g;
const STRUCK_OR_SHIFTED = /[\u0336¹²³\u2070-\u208e]/;
/** A saved page may have comments or a declaration before its first tag. */
const PREAMBLE = /\s*(<!--.*?-->|<\?xml.*?>)/gsy;
const PAGE = /^\s*<(!doctype html|html|head|body|meta|title|div|p|table|h1)[\s>]/i;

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
  return isPage ? readPage(job.text) : { parts: paragraphsOf(job.text) };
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
    gap: parts.some((it) => it.includes("\ufffd")) ? MISREAD : messages.find((it) => it.gap)?.gap,
  };
}

async function readMail(bytes: ArrayBuffer): Promise<Parsed & { attachments: File[] }> {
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
  const page = readPage(mail.html ?? "");
  const body = paragraphsOf(mail.text?.replace(REPEATED_QUOTING, "") ?? "");
  const parts = [...head, ...withoutFlattened(body, page.parts)];
  // The two forms of a message need not say the same.
  const plain = new Set(parts.map(squeezed));
  const others = page.parts.filter((it) => !plain.has(squeezed(it)));
  const attachments = mail.attachments.map(
    ({ content, filename }) => new File([content as BlobPart], filename ?? ""),
  );
  return { parts: parts.concat(others), attachments, gap: page.gap };
}

/** Leaves out each plain paragraph that only repeats the page, without its striking or its raised figures. */
function withoutFlattened(plain: string[], page: string[]): string[] {
  const bare = (text: string) => text.replace(LAYOUT, "");
  const flat = (text: string) => text.replaceAll(STROKE, "").normalize("NFKC");
  const drawn = bare(page.join(""));
  if (!STRUCK_OR_SHIFTED.test(drawn)) return plain;
  const flattened = flat(drawn);
  return plain.filter((it) => drawn.includes(bare(it)) || !flattened.includes(flat(bare(it))));
}

function squeezed(text: string): string {
  return text.replace(/\s+/g, " ").trim();
}
