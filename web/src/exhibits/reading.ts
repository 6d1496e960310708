// The words in a file: a PDF, a Word document, an e-mail with its attachments, a web page or plain
// text. Its kind goes by its bytes, since anyone can rename an exhibit.

import { post } from "../peer/client";
import { typeOf } from "./files";
import { DAMAGED, MAIL_BYTES, PATIENCE_MS, TEXT_BYTES, TOO_LARGE, withinLimits } from "./limits";
import type { Job, Parsed } from "./parser";
import parserUrl from "./parser?worker&url";
import { startWorker } from "./workers";

/** How many e-mails deep an attachment is still read. */
const DEEPEST = 3;
const HEAD_BYTES = 64 << 10;

export interface Reading {
  /** The pages of a PDF, or the paragraphs of anything else. */
  parts: string[];
  isPdf?: boolean;
  /** Why some or all of its words are missing, if they are. It follows the file's name. */
  gap?: string;
}

const TOO_SLOW = `took more than ${PATIENCE_MS / 1000} seconds to read`;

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
  if (isMail(head) && depth < DEEPEST) return readMail(file, depth, deadline);
  if (file.size > TEXT_BYTES) return { parts: [], gap: TOO_LARGE };
  const decoded = await post("decode", file).catch(() => undefined);
  if (!decoded) return { parts: [], gap: "is not a PDF, a Word document, an e-mail or plain text" };
  const { parts, gap } = await parse({ text: decoded.text }, deadline);
  return { parts, gap: isMail(head) ? "has an e-mail that is nested too deeply" : gap };
}

/** What some work has read, unless it fails or is late. */
function inTime(work: Promise<Parsed>, deadline: number): Promise<Parsed> {
  return new Promise((settle) => {
    setTimeout(() => settle({ parts: [], gap: TOO_SLOW }), deadline - performance.now());
    work.then(settle, () => settle({ parts: [], gap: DAMAGED }));
  });
}

async function parse(job: Job, deadline: number): Promise<Parsed> {
  const thread = await startWorker(parserUrl);
  const answer = new Promise<Parsed>((resolve, reject) => {
    [thread.onmessage, thread.onerror] = [({ data }) => resolve(data), reject];
  });
  thread.postMessage(job);
  return inTime(answer, deadline).finally(() => thread.terminate());
}

async function readPdf(file: Blob, deadline: number): Promise<Reading> {
  const pdf = await (await import("./pdf")).Pdf.open(file);
  const readAll = async () => {
    const parts = [];
    for (let number = 1; number <= (await pdf.pages()); number++)
      parts.push(await pdf.text(number));
    // A page with no text may be a scan among pages that were typed.
    const gap = parts.every((it) => it.trim())
      ? undefined
      : "has pages without text, as a scan does";
    return withinLimits({ parts, gap });
  };
  return inTime(readAll(), deadline).finally(() => pdf.close());
}

function isMail(head: string): boolean {
  const [headers] = head.split(/\r?\n\r?\n/, 1);
  const beginsWithField = /^(From |[\w-]+:)/.test(headers);
  return (
    beginsWithField && /^(from|received|mime-version|message-id|content-type):/im.test(headers)
  );
}

async function readMail(file: Blob, depth: number, deadline: number): Promise<Reading> {
  if (file.size > MAIL_BYTES) return { parts: [], gap: TOO_LARGE };
  let { parts, gap, attachments = [] } = await parse({ mail: file }, deadline);
  for (const attachment of attachments) {
    if (performance.now() > deadline) return { parts, gap: TOO_SLOW };
    const attached = await read(attachment, depth + 1, deadline);
    gap ??= attached.gap && `has an attachment that ${attached.gap}`;
    ({ parts, gap } = withinLimits({ parts: parts.concat(attachment.name, attached.parts), gap }));
  }
  return { parts, gap };
}
