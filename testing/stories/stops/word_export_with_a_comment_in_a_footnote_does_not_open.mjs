#!/usr/bin/env node
// LibreOffice cannot open what Export with comments writes, if a comment is on words in a footnote. It can once `footnotes.xml.rels` names the comments.
// Right result: the file opens.
import { existsSync } from "node:fs";
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { layOut } from "../lib/papers.mjs";
import { sheet } from "../lib/sheets.mjs";
verdict(await desk(async (it) => {
  const lease = await sheet(it, [["", "The tenant shall repair† it."], ["note a", "Save for the roof."]], [["note", "†", "a"]]);
  await lease.comment(FAULT ? "roof" : "tenant");
  const { path } = await lease.exportWithComments();
  return existsSync(layOut(it, path)) ? [] : ["LibreOffice cannot open the file"];
}));
