#!/usr/bin/env node
// A PDF with a line end or a byte order mark before "%PDF-", as web portals send them and readers accept, is not shown and not
// searched. Search says that it "is not a PDF".
// Promises: 73, 55.
// Right result: it is drawn and its words are found, as by poppler and by pdf.js itself.
// Cause: web/src/exhibits/files.ts:13 and :20 want the signature at the first byte.
// Fails with: shown, and a word in it has
// Known issue: Search
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, inkOf, search } from "../lib/papers.mjs";
verdict(await desk(async (d) => {
  const [faults, sheet] = [[], await d.browser.newPage()];
  for (const [what, start, word] of [["a line end", "\r\n", "Marlinspike"], ["a byte order mark", "\ufeff", "Capstan"]]) {
    await sheet.setContent(`<h1>Invoice to ${word}</h1>`);
    const id = await attach(d, `${what}.pdf`, Buffer.concat([Buffer.from(FAULT ? start : ""), await sheet.pdf()]));
    const [ink, { hits }] = [await inkOf(d, id), await search(d, word)];
    if (!ink || !hits.length) faults.push(`a PDF that begins with ${what} is ${ink ? "" : "not "}shown, and a word in it has ${hits.length} results`);
  }
  return faults;
}));
