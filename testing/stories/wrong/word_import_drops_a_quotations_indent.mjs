#!/usr/bin/env node
// A block quotation that is set in by Word's ruler, as most in pleadings are, comes in as a plain paragraph, with no notice. The witness's "I took the money." then reads as the author's own words.
// Promise: 57 (keeps formatting, or says what it dropped).
// Right result: it is a quotation or is set in, or the notice says where an indent was lost.
// Cause: web/src/import/docx-body.ts `indentOf` keeps a margin only under a list's item, and docx.ts `THROUGHOUT` does not list `w:ind`.
import { desk, docx, para, run, spansOf, verdict, FAULT } from "../lib/desk.mjs";
const styles = '<w:style w:type="paragraph" w:styleId="Quote"><w:name w:val="Quote"/></w:style>';
const setIn = (FAULT ? "" : '<w:pStyle w:val="Quote"/>') + '<w:ind w:left="1440" w:right="1440"/>';
const body = para(run("The letter is plain.")) + para(run("I took the money."), setIn) + para(run("I reported it that day."));
const read = await desk((it) => it.bring("statement.docx", docx(body, { styles })));
verdict(spansOf(read, "paragraph").length || /indent|set in|setting in|margin/.test(read.notice) ? [] : [`three plain paragraphs: ${JSON.stringify(read.lines)}. Notice: "${read.notice}"`]);
