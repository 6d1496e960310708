#!/usr/bin/env node
// A comment on the last paragraph, selected by a triple click, is exported inside the first footnote. LibreOffice shows it there, and not on its clause.
// Promises: 52, 59.
// Right result: the comment is on its clause.
// Cause: web/src/export/docx-comments.ts ends a comment that takes in a line's ending on the next line, which is in another part of the file.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { sheet } from "../lib/sheets.mjs";
verdict(await desk(async (ann) => {
  const lease = await sheet(ann, [["", "Rent is due†."], ["", "The tenant may sublet."], ["note a", "Monthly."]], [["note", "†", "a"]]);
  await lease.comment(`The tenant may sublet.${FAULT ? "\n" : ""}`);
  const { part } = await lease.exportWithComments();
  return part("word/footnotes.xml").includes("commentReference") ? ["the comment is in the footnote"] : [];
}));
