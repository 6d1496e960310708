#!/usr/bin/env node
// A Word exhibit has the watermark PRIVILEGED, a form's list set to Scotland, and a text box tied to the middle of a sentence. Search finds neither word nor that sentence, quotes its 400 as 40012, and does not name the file.
// Promise: 55, 56.
// Right result: they are found, or the file is named as not read whole; and 400 is not joined to the box.
// Cause: web/src/exhibits/word-text.ts `wordsOf` reads neither `v:textpath` nor `w:ddList`, which `EMBEDDED` lacks too, and reads `w:txbxContent` in the middle of its paragraph. The import knows all three.
import { desk, docx, para, run, verdict, FAULT } from "../lib/desk.mjs";
import { attach, search } from "../lib/papers.mjs";
const shape = (inner) => `<w:r><w:pict><v:shape type="#_x0000_t136" style="position:absolute">${inner}</v:shape></w:pict></w:r>`;
const mark = (type, inner = "") => `<w:r><w:fldChar w:fldCharType="${type}">${inner}</w:fldChar></w:r>`;
const LIST = '<w:ffData><w:ddList><w:result w:val="1"/><w:listEntry w:val="England"/><w:listEntry w:val="Scotland"/></w:ddList></w:ffData>';
const WATERMARK = FAULT ? shape('<v:textpath string="PRIVILEGED"/>') : run("PRIVILEGED");
const CHOICE = FAULT ? `${mark("begin", LIST)}<w:r><w:instrText>FORMDROPDOWN</w:instrText></w:r>${mark("end")}` : run("Scotland");
const BOX = FAULT ? shape(`<v:textbox><w:txbxContent>${para(run("12 March"))}</w:txbxContent></v:textbox>`) : "";
verdict(await desk(async (ann) => {
  await attach(ann, "advice.docx", docx(para(WATERMARK) + para(run("The law is that of ") + CHOICE) + para(run("The rent is 400") + BOX + run(" pounds monthly."))));
  const faults = [];
  for (const words of ["privileged", "scotland", '"400 pounds"']) {
    const { hits, gaps } = await search(ann, words);
    if (!hits.length && !gaps.length) faults.push(`${words} finds nothing, and no file is named`);
  }
  const { hits } = await search(ann, "rent");
  if (hits.length !== 1) throw new Error(hits.join());
  return hits[0].includes("40012") ? [...faults, `it is quoted as ${hits[0]}`] : faults;
}));
