#!/usr/bin/env node
// A fixed bug. It was this: in LibreOffice 7.4, a file from Export with comments shows footnotes with each other's words. That
// happens if a comment has the id of a footnote, or is inside one.
// Right result: each footnote has its own words.
// Needs: libreoffice, poppler
import { desk, verdict } from "../lib/desk.mjs";
import { layOut, wordsOn } from "../lib/papers.mjs";
import { sheet } from "../lib/sheets.mjs";
const NOTES = { a: "Heron", b: "Egret", c: "Bittern" };
verdict(await desk(async (it) => {
  const lines = [["", "Rent† is due. Tax† is due. Fees† are due."], ...Object.entries(NOTES).map(([label, words]) => [`note ${label}`, words])];
  const lease = await sheet(it, lines, [["note", "Rent†", "a"], ["note", "Tax†", "b"], ["note", "Fees†", "c"]]);
  await lease.comment("Rent");
  const [{ id: document }] = (await it.peer.ask(`dossiers/${it.dossier}/documents`)).filter(({ name }) => name === "lease");
  for (const words of ["Tax", "Egret"]) {
    const from = lines.map(([, text]) => text).join("\n").indexOf(words);
    await it.peer.ask(`dossiers/${it.dossier}/comments`, { comment: { document, operations: 1e9, from, to: from + words.length, text: "Why?" } });
  }
  const { path } = await lease.exportWithComments();
  const shown = wordsOn(layOut(it, path)).match(/Heron|Egret|Bittern/g)?.join();
  return shown === Object.values(NOTES).join() ? [] : [`the footnotes read ${shown}`];
}));
