#!/usr/bin/env node
// The "not" of "shall not repair" is struck out. Search quotes it as live, from a document and from a Word exhibit.
// Promises: 47, 55.
// Right result: the quotation shows the striking.
// Cause: tideline editor/search.rs `Hit` has no struck parts, and web/src/exhibits/parser.ts reads no w:strike.
import { desk, docx, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { attach, search } from "../lib/papers.mjs";
import { sheet } from "../lib/sheets.mjs";
const NOT = FAULT ? "not " : "";
verdict(await desk(async (ann) => {
  await sheet(ann, [["", `The tenant shall ${NOT}repair.`]], FAULT ? [["strike", NOT, "1"]] : []);
  await attach(ann, "deed.docx", docx(para(run("The tenant shall ") + run(NOT, "<w:strike/>") + run("repair."))));
  const { hits } = await search(ann, "tenant");
  if (hits.length !== 2) throw new Error(hits.join());
  const live = await ann.page.locator(".hits li:not(:has(s, del))", { hasText: "shall not repair", hasNotText: /struck/i }).count();
  return live ? [`${live} results show the struck word as live`] : [];
}));
