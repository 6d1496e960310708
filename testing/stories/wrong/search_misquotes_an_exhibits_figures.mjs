#!/usr/bin/env node
// Search quotes an exhibit's 1½ as eleven halves and 10⁶ as 106. Of a Word file, it joins a raised digit to its figure, and drops a minus sign in the font Symbol. "The words in it" has the last two as well.
// Promises: 55, 56.
// Right result: figures are quoted as the file has them.
// Cause: web/src/exhibits/search.ts `contentsOf` shows the text in NFKC, and parser.ts `wordsOfElement` heeds neither w:vertAlign nor w:sym.
import { desk, docx, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { attach, search } from "../lib/papers.mjs";
const RAISED = FAULT ? run("2", '<w:vertAlign w:val="superscript"/>') : "";
const MINUS = FAULT ? '<w:r><w:sym w:font="Symbol" w:char="F02D"/></w:r>' : run("-");
verdict(await desk(async (ann) => {
  await attach(ann, "a.txt", FAULT ? "The loan costs 1½ per cent.\n\nThe loan is 10⁶ crowns." : "The loan costs 1.5 per cent.\n\nThe loan is large.");
  await attach(ann, "b.docx", docx(para(run("The loan is £400") + RAISED) + para(run("The loan takes 1") + MINUS + run("5 days"))));
  const { hits } = await search(ann, "loan");
  if (hits.length !== 4) throw new Error(hits.join());
  return hits.filter((it) => /11⁄2|106|£4002|15 days/.test(it)).map((it) => `a figure is quoted as "${it.slice(it.indexOf("The"))}"`);
}));
