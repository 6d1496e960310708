#!/usr/bin/env node
// Search misses words, and names no file: in an e-mail that Notepad saved with a byte order mark or that Apple Mail stored, in a phrase that runs over two quoted lines of a reply, and in a figure of which a tracked change replaced one digit.
// Promises: 55, 56.
// Right result: each is found, or its file is named.
// Cause: web/src/exhibits/reading.ts `isMail` wants a field first, so the first two are searched undecoded. parser.ts keeps each line's ">", and reads a deletion apart from the words around it.
import { desk, docx, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { attach, search } from "../lib/papers.mjs";
const mail = (words) => `From: a@example.org\r\nMIME-Version: 1.0\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Transfer-Encoding: base64\r\n\r\n${btoa(words)}\r\n`;
const change = (old, now) => `<w:del><w:r><w:delText>${old}</w:delText></w:r></w:del><w:ins>${run(now)}</w:ins>`;
const fault = (text) => (FAULT ? text : "");
const FILES = [
  ["marked.eml", fault("\ufeff") + mail("Send it to Panama."), "Panama"],
  ["apple.emlx", fault("145       \n") + mail("Send it to Malta."), "Malta"],
  ["reply.eml", mail(`${fault("> ")}He paid the\r\n${fault("> ")}mayor in cash.`), '"paid the mayor"'],
  ["draft.docx", docx(para(run("The fee is ") + (FAULT ? change("4", "9") + run("5,000") : change("45,000", "95,000")))), "45,000"],
];
verdict(await desk(async (ann) => {
  const faults = [];
  for (const [name, bytes] of FILES) await attach(ann, name, bytes);
  for (const [name, , words] of FILES) {
    const { hits, gaps } = await search(ann, words);
    if (![...hits, ...gaps].some((it) => it.startsWith(name))) faults.push(`${words} is not found in ${name}`);
  }
  return faults;
}));
