// The words in a file: a PDF, a Word document, an e-mail with its attachments, a web page or plain
// text. Its kind goes by its bytes, since anyone can rename an exhibit.

import { post, Problem } from "../peer/client";
import { typeOf } from "./files";
import {
  DAMAGED,
  MAIL_BYTES,
  MISREAD,
  PATIENCE_MS,
  TEXT_BYTES,
  tooLarge,
  withinLimits,
} from "./limits";
import type { Job, Parsed } from "./parser";
import parserUrl from "./parser?worker&url";
import type { Pdf } from "./pdf";
import { startWorker } from "./workers";

/** How many e-mails deep an attachment is still read. */
const DEEPEST = 3;
const HEAD_BYTES = 64 << 10;
/** A saved e-mail may begin with a byte order mark, blank lines, or the length that Apple Mail notes. */
const BEFORE_MAIL = /^(\xef\xbb\xbf)?\s*(\d+ +\n)?/;
/** How the files of Office 97 to 2003 and of Outlook begin, and any that Office has locked. */
const COMPOUND_FILE = [0xd0, 0xcf, 0x11, 0xe0].join();
/** What a PDF gives for letters whose font does not say which they are. One alone may be a bullet. */
const UNTOLD = /[\p{L}\p{M}][\0\ufffd\p{Co}]|[\0\ufffd]\p{L}|[\0-\x08\x0e-\x1f\ufffd\p{Co}]{2}/u;
/** Arabic and the scripts of South Asia, whose joined letters and vowels a PDF keeps in the order of painting. */
const REORDERED = /[\u0620-\u064a\u0900-\u0dff\u1000-\u109f\u1780-\u17ff]/;

export interface Reading {
  /** The pages of a PDF, or the paragraphs of anything else. */
  parts: string[];
  isPdf?: boolean;
  /** Why some or all of its words are missing, if they are. It follows the file's name. */
  gap?: string;
}

const TOO_SLOW = `took more than ${PATIENCE_MS / 1000} seconds to read`;

/** This fails only for a cause outside the file, such as a peer that has stopped. */
export async function read(
  file: Blob,
  depth = 0,
  deadline = performance.now() + PATIENCE_MS,
): Promise<Reading> {
  const type = await typeOf(file);
  if (type.startsWith("image/")) return { parts: [], gap: "is a picture" };
  if (type === "application/pdf") return { ...(await readPdf(file, deadline)), isPdf: true };
  const head = await file.slice(0, HEAD_BYTES).text();
  if (head.startsWith("PK\x03\x04")) return parse({ word: file }, deadline);
  if (new Uint8Array(await file.slice(0, 4).arrayBuffer()).join() === COMPOUND_FILE)
    return {
      parts: [],
      gap: "is in a format of Office that is not read, such as .doc or .msg, or is locked",
    };
  const mail = await mailIn(file);
  if (mail && depth < DEEPEST) return readMail(mail, depth, deadline);
  if (file.size > TEXT_BYTES) return { parts: [], gap: tooLarge(TEXT_BYTES) };
  const decoded = await post("decode", file).catch((problem) => {
    if (!(problem instanceof Problem && problem.kind === "invalid")) throw problem;
  });
  if (!decoded)
    return {
      parts: [],
      gap: "is not a PDF, a Word document, an e-mail or plain text in a known encoding",
    };
  const { parts, gap = decoded.is_guess ? MISREAD : undefined } = await parse(
    { text: decoded.text },
    deadline,
  );
  return { parts, gap: mail ? "has an e-mail that is nested too deeply" : gap };
}

/** What some work gives, or `late` if it is. */
function inTime<T>(work: Promise<T>, deadline: number, late: () => T): Promise<T> {
  return new Promise((settle, fail) => {
    setTimeout(() => settle(late()), deadline - performance.now());
    work.then(settle, fail);
  });
}

async function parse(job: Job, deadline: number): Promise<Parsed> {
  const thread = await startWorker(parserUrl);
  const answer = new Promise<Parsed>((resolve, reject) => {
    [thread.onmessage, thread.onerror] = [({ data }) => resolve(data), reject];
  });
  thread.postMessage(job);
  return inTime(answer, deadline, () => ({ parts: [], gap: TOO_SLOW })).finally(() =>
    thread.terminate(),
  );
}

async function readPdf(file: Blob, deadline: number): Promise<Reading> {
  const pdf = await (await import("./pdf")).Pdf.open(file);
  const parts: string[] = [];
  const readAll = async () => {
    for (let number = 1; number <= (await pdf.pages()); number++)
      parts.push(await pdf.text(number));
    return gapIn(pdf, file, parts);
  };
  const gap = await inTime(
    readAll().catch(() => DAMAGED),
    deadline,
    () => TOO_SLOW,
  );
  pdf.close();
  return withinLimits({ parts, gap });
}

/** Looking at a page decodes its pictures, and hits wait for that. After the first few it is limited in time. */
const PAGES_LOOKED_AT = 5;
const LOOKING_MS = 1000;

/** Why the words of a PDF's pages may not be all that it says. */
async function gapIn(pdf: Pdf, file: Blob, pages: string[]): Promise<string | undefined> {
  if (pdf.lacksMap || pages.some((it) => UNTOLD.test(it)))
    return "has letters that cannot be told from its fonts";
  // A page with no text may be a scan among pages that were typed.
  if (pages.some((it) => !it.trim())) return "has pages without text, as a scan does";
  if (await pdf.hasMoreThanPages()) return "has other files or an XFA form in it";
  if (pages.some((it) => REORDERED.test(it)))
    return "is in a script whose letters a PDF may keep out of order";
  // Looking at pages is slow, and the heading of a picture is never compressed.
  if (!/\/Subtype\s*\/Image/.test(await file.text())) return;
  const deadline = performance.now() + LOOKING_MS;
  for (let number = 1; number <= pages.length; number++) {
    if (number > PAGES_LOOKED_AT && performance.now() > deadline)
      return "has pictures, and too many pages to check for scans";
    if (await pdf.mayBeScan(number)) return "has large pictures, which may be scans";
  }
}

/** The e-mail that a file holds, if it does. */
async function mailIn(file: Blob): Promise<Blob | undefined> {
  // This has one character for each byte.
  const head = new TextDecoder("latin1").decode(await file.slice(0, HEAD_BYTES).arrayBuffer());
  const { length } = BEFORE_MAIL.exec(head)![0];
  return isMail(head.slice(length)) ? file.slice(length) : undefined;
}

function isMail(head: string): boolean {
  const [headers] = head.split(/\r?\n\r?\n/, 1);
  const beginsWithField = /^(From |[\w-]+:)/.test(headers);
  return (
    beginsWithField && /^(from|received|mime-version|message-id|content-type):/im.test(headers)
  );
}

async function readMail(file: Blob, depth: number, deadline: number): Promise<Reading> {
  if (file.size > MAIL_BYTES) return { parts: [], gap: tooLarge(MAIL_BYTES) };
  let { parts, gap, attachments = [] } = await parse({ mail: file }, deadline);
  for (const attachment of attachments) {
    if (performance.now() > deadline) return { parts, gap: TOO_SLOW };
    const attached = await read(attachment, depth + 1, deadline);
    gap ??= attached.gap && `has an attachment that ${attached.gap}`;
    ({ parts, gap } = withinLimits({ parts: parts.concat(attachment.name, attached.parts), gap }));
  }
  return { parts, gap };
}
