#!/usr/bin/env node
// A Word paragraph has a tracked "not", and further on a tracked deletion. Search quotes "The guarantor is liable", with no sign that this is a former wording.
// With CONTROL=1 nothing is deleted.
// Promises: 55, 56.
// Right result: the clause is quoted with its "not", or is marked as a former wording.
// Cause: web/src/exhibits/word-text.ts `readWord` reads such a paragraph again without its insertions, and only the deleted letters are marked.
import { desk, docx, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { attach, search } from "../lib/papers.mjs";
const NOT = `<w:ins w:id="1" w:author="Ben">${run("not ")}</w:ins>`;
const DELETED = FAULT ? '<w:del w:id="2" w:author="Ben"><w:r><w:delText xml:space="preserve"> promptly</w:delText></w:r></w:del>' : "";
const REST = run("liable for the rent, nor for any of the costs which the landlord may incur during the term, and notice is to be given");
verdict(await desk(async (ann) => {
  await attach(ann, "lease.docx", docx(para(run("The guarantor is ") + NOT + REST + DELETED)));
  const { hits } = await search(ann, "guarantor");
  if (!hits.length) throw new Error("nothing is found");
  return hits.filter((it) => it.includes("is liable")).map((it) => `the clause is quoted without its "not": ${it}`);
}));
