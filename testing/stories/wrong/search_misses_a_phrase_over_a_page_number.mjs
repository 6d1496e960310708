#!/usr/bin/env node
// A fixed bug. It was this: Search finds a phrase that runs from one page of a PDF to the next only if the pages have no numbers, which nearly all have.
// Right result: "harbour master" is found.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, search } from "../lib/papers.mjs";
verdict(await desk(async (d) => {
  const sheet = await d.browser.newPage();
  await sheet.setContent('<p style="break-after:page">On that day the harbour</p><p>master resigned.</p>');
  const footerTemplate = '<div style="font-size:10px;margin:auto" class="pageNumber"></div>';
  await attach(d, "a.pdf", await sheet.pdf({ displayHeaderFooter: FAULT, headerTemplate: "<i></i>", footerTemplate, margin: { top: "2cm", bottom: "2cm" } }));
  if (!(await search(d, "harbour")).hits.length) throw new Error("the PDF was not read");
  return (await search(d, '"harbour master"')).hits.length ? [] : ['"harbour master" is not found where a page\'s number comes between the words'];
}));
