#!/usr/bin/env node
// Ann removes a lease's blank lines by replacing \n\n with \n. Every heading and clause that followed one becomes plain text, with no notice.
// Promise: 48 (lists, and find and replace).
// Right result: the clauses keep their numbers.
// Cause: web/src/editor/replacing.ts `repeatedWords` pairs the new line feed with the first of the two, which holds the blank line's style.
// CONTROL=1: she replaces \n(?=\n) with nothing, which gives the same text.
import { desk, labelled, verdict, FAULT } from "../lib/desk.mjs";
import { sheet } from "../lib/sheets.mjs";
verdict(await desk(async (it) => {
  const lease = await sheet(it, [["", "Lease"], ["", ""], ["number 0", "Rent"], ["", ""], ["number 0 +", "Notice"]]);
  await lease.replaceAll(...(FAULT ? ["\\n\\n", "\\n"] : ["\\n(?=\\n)", ""]), "re");
  const { text, formats } = await it.peer.ask(`dossiers/${it.dossier}/history/${it.page.url().split("/").pop()}/1000000000`);
  if (text !== "Lease\nRent\nNotice") throw new Error(text);
  const lines = labelled(text, formats).join(" | ");
  return lines === "Lease | 1. Rent | 2. Notice" ? [] : [`the clauses have lost their numbers: ${lines}`];
}));
