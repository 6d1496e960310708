#!/usr/bin/env node
// A heading in a style of the firm's own, based on Heading 1 or given an outline level, comes in as plain text. The import says nothing.
// Promise: 57.
// Right result: both are headings, as in Word's outline.
// Cause: web/src/import/docx-styles.ts:76-82 goes by the name of the paragraph's own style alone.
// Fails with: of 2 headings came in as headings. Notice
// Known issue: Word
import { desk, docx, para, run, verdict, FAULT } from "../lib/desk.mjs";
const style = (id, name, more) => `<w:style w:type="paragraph" w:styleId="${id}"><w:name w:val="${name}"/>${more}</w:style>`;
const top = '<w:pPr><w:outlineLvl w:val="0"/></w:pPr><w:rPr><w:sz w:val="32"/></w:rPr>';
const styles = style("Heading1", "heading 1", top) + style("Article", "Article", '<w:basedOn w:val="Heading1"/>') + style("Schedule", "Schedule", top);
const body = ["Article", "Schedule"].map((id) => para(run(`${id} One`), `<w:pStyle w:val="${FAULT ? id : "Heading1"}"/>`) + para(run("Words."))).join("");
const { formats, notice } = await desk((d) => d.bring("lease.docx", docx(body, { styles })));
const headings = formats.spans.filter((it) => it.attribute === "paragraph" && /^heading/.test(formats.values[it.value])).length;
verdict(headings === 2 ? [] : [`${headings} of 2 headings came in as headings. Notice: "${notice}"`]);
