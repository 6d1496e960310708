#!/usr/bin/env node
// Export with comments puts a comment that is on 2,500 characters on only the first of them.
// Right result: it is on all of them.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { sheet } from "../lib/sheets.mjs";
verdict(await desk(async (it) => {
  const passage = "The tenant pays the tax. ".repeat(FAULT ? 100 : 4);
  const lease = await sheet(it, [["", `${passage}That is all.`]]);
  await lease.comment(passage);
  const { part } = await lease.exportWithComments();
  const covered = /<w:commentRangeStart.*<w:commentRangeEnd[^>]*>/s.exec(part("word/document.xml"))[0].replace(/<[^>]*>/g, "");
  return covered === passage ? [] : [`in the Word file the comment is on ${covered.length} of its ${passage.length} characters`];
}));
