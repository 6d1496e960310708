#!/usr/bin/env node
// Numbered clauses in Hebrew or Arabic are printed with no numbers, and nothing says so. The screen has them.
// Promises: 59, 48.
// Right result: the numbers are on the paper, so clauses 12 and 13 do not print just as clauses 47 and 48 do.
// Cause: web/src/export/html.tsx:91 turns each item and not its list, so styles/formatting.css:193 leaves room on the left, and the
// number hangs beyond the right edge of the page's box, where it is cut off.
// Fails with: clauses 12 and 13 print exactly as clauses 47 and 48 do: the paper
// Known issue: Paper
import { readFileSync } from "node:fs";
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { boxOf, open, pixelsOf, print } from "../lib/papers.mjs";
const [one, two] = FAULT ? ["השוכר ישלם", "يدفع المستأجر"] : ["The tenant pays", "The owner repairs"];
verdict(await desk(async (d) => {
  const sheets = [];
  for (const first of [12, 47]) {
    const { id, lines } = await d.bring(`from ${first}.md`, `${first}. ${one}\n${first + 1}. ${two}\n`);
    await open(d, id);
    const path = await print(d);
    if (lines[0] !== `${first}. ${one}` || !boxOf(pixelsOf(path), (red) => red < 128)) throw new Error("the list was not made or not printed");
    sheets.push(readFileSync(`${path}.ppm`));
  }
  return sheets[0].equals(sheets[1]) ? ["clauses 12 and 13 print exactly as clauses 47 and 48 do: the paper has no numbers"] : [];
}));
