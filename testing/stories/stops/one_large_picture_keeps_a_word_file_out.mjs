#!/usr/bin/env node
// A Word file with one picture of over 25 MB, such as a full-page scan, is not imported at all. The message says only that the picture
// "was not added".
// Promise: 57 (an import says what it dropped).
// Right result: the words come in, with the picture or with a notice that it was left out, as for any other picture that cannot be kept.
// Cause: web/src/import/files.ts:30 lets the refusal of one picture (exhibits/pictures.ts) end the whole import.
// Fails with: no document was made
import { desk, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { drawing, picture, withPicture } from "../lib/papers.mjs";
verdict(await desk(async (d) => {
  const png = Buffer.concat([await picture(d, 200, 200, [["blue", 0, 0, 200, 200]]), Buffer.alloc((FAULT ? 26 : 20) << 20)]);
  const { text, formats, notice, refused } = await d.bring("survey.docx", withPicture(para(run("The wall has moved.")) + para(drawing()), png));
  if (refused) return [`no document was made: ${refused}`];
  return text.includes("The wall has moved.") && /picture/.test(formats.values.join() + notice) ? [] : ["the words or the picture went in silence"];
}));
