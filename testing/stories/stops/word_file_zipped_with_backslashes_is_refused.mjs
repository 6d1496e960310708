#!/usr/bin/env node
// A Word file whose parts are named with backslashes, as some Windows programs zip them, is refused as damaged or locked.
// Promise: 57.
// Right result: it is imported.
// Cause: web/src/import/docx-package.ts:69 folds the case of the parts' names, and not their separators.
// Fails with: lease.docx
import { desk, docx, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { unzipSync, zipSync } from "../lib/papers.mjs";
const parts = Object.entries(unzipSync(docx(para(run("The rent is due.")))));
const file = zipSync(Object.fromEntries(parts.map(([name, bytes]) => [FAULT ? name.replaceAll("/", "\\") : name, bytes])));
const { text, refused } = await desk((d) => d.bring("lease.docx", file));
verdict(text === "The rent is due." ? [] : [refused ?? text]);
