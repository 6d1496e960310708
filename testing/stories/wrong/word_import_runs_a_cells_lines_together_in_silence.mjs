#!/usr/bin/env node
// A Word table's row has the lines Rent, Fees, Tax in one cell, and £100, a blank, £300 beside them. It comes in as "Rent Fees Tax | £100 £300", so nobody can tell whose the £300 is. The lines 100 and -50 become "100 -50". There is no notice.
// Promise: 57 (says what it dropped, and where).
// Right result: the notice says where a cell's lines were run together.
// Cause: web/src/import/builder.ts `write` reports a lost line's end only between two bare digits, so a currency sign, minus or bracket hides it.
import { desk, docx, para, run, verdict, FAULT } from "../lib/desk.mjs";
const cell = (...lines) => `<w:tc>${lines.map((line) => para(line && run(line))).join("")}</w:tc>`, row = (...cells) => `<w:tr>${cells.join("")}</w:tr>`;
const sign = FAULT ? "£" : "";
const body = `<w:tbl>${row(cell("Item"), cell("Sum"))}${row(cell("Rent", "Fees", "Tax"), cell(`${sign}100`, "", `${sign}300`))}</w:tbl>${para(run("End."))}`;
const { text, notice } = await desk((it) => it.bring("costs.docx", docx(body)));
verdict(text.includes(`${sign}100 ${sign}300`) && !/line|cell/.test(notice) ? [`the row reads ${JSON.stringify(text.split("\n")[1])}. Notice: "${notice}"`] : []);
