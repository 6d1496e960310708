#!/usr/bin/env node
// Search misses words of a PDF into which it has put spaces. An accent that is painted over its letter, as TeX does by default, gives
// "M ¨uller", which neither Müller nor Muller finds. A title with spaced letters gives "C O N F I D E N T I A L". Poppler reads both.
// Promise: 55 (ignoring accents).
// Right result: each word is found.
// Cause: web/src/exhibits/pdf.ts:50 keeps the spaces that pdf.js guesses, and search.ts:58 (NFKC) makes another of each free accent.
// Fails with: confidential
// Known issue: Search
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, pdf, search, wordsOn } from "../lib/papers.mjs";
const name = FAULT ? "(Herr M) -111 (\\250) 444 (uller)" : "(Herr M\\374ller)";
verdict(await desk(async (d) => {
  await attach(d, "a.pdf", pdf(`BT /F1 14 Tf 60 500 Td [${name}] TJ 0 100 Td ${FAULT ? 2 : 0} Tc (CONFIDENTIAL) Tj ET`));
  if (!/CONFIDENTIAL[^]*Müller/.test(wordsOn(`${d.place}/a.pdf`).normalize())) throw new Error("poppler does not read the words either");
  const missed = [];
  for (const word of ["Müller", "Muller", "confidential"]) if (!(await search(d, word)).hits.length) missed.push(word);
  return missed.length ? [`not found: ${missed.join(", ")}`] : [];
}));
