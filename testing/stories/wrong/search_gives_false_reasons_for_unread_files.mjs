#!/usr/bin/env node
// Search says that a .doc is not a Word document, that a spreadsheet is an archive, and that a long text is "too large", with no limit given.
// Right result: true reasons, and the limit.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, search, strToU8, zipSync } from "../lib/papers.mjs";
const COMPOUND_FILE = Buffer.concat([Buffer.from("d0cf11e0a1b11ae1", "hex"), Buffer.alloc(1016), Buffer.from("WordDocument", "utf16le")]);
const WORKBOOK = zipSync({ "[Content_Types].xml": strToU8("<Types/>"), "xl/workbook.xml": strToU8("<workbook/>") });
const FILES = [["letter.doc", COMPOUND_FILE, /is not .*a Word document,/], ["fees.xlsx", WORKBOOK, /an archive/], ["log.txt", "A line.\n".repeat(2_200_000), /too large\D*$/]];
verdict(await desk(async (it) => {
  for (const [name, bytes] of FILES) await attach(it, name, FAULT ? bytes : `A note on ${name}`);
  const { gaps } = await search(it, "heron");
  return gaps.filter((gap) => FILES.some(([name, , reason]) => gap.includes(name) && reason.test(gap))).map((gap) => `Search says: ${gap}`);
}));
