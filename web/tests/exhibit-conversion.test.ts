// What Search reads in a Word exhibit.

import { expect, test } from "@playwright/test";
import { strToU8, zipSync } from "fflate";
import { readWord } from "../src/exhibits/word-text";
import { vml } from "./support/drawings";
import { paragraph, run, TRACKED } from "./support/word";

const HIDDEN = "<w:vanish/>";
const box = (content: string) =>
  vml(`<v:textbox><w:txbxContent>${paragraph(content)}</w:txbxContent></v:textbox>`);
const form = (content: string) =>
  `<w:r><w:fldChar w:fldCharType="begin"><w:ffData>${content}</w:ffData></w:fldChar></w:r>`;
const entries = ["England", "Scotland"].map((it) => `<w:listEntry w:val="${it}"/>`).join("");
const ruby = (guide: string, base: string) =>
  `<w:r><w:ruby><w:rt>${run(guide)}</w:rt><w:rubyBase>${run(base)}</w:rubyBase></w:ruby></w:r>`;

const CASES: [name: string, content: string, parts: string[]][] = [
  ["a watermark", vml('<v:shape><v:textpath string="PRIVILEGED"/></v:shape>'), ["PRIVILEGED"]],
  [
    "a choice",
    run("Law of ") + form(`<w:ddList><w:result w:val="1"/>${entries}</w:ddList>`),
    ["Law of Scotland"],
  ],
  ["a ticked box", form("<w:checkBox><w:checked/></w:checkBox>") + run(" Pets"), ["☒ Pets"]],
  ["a text box", run("400") + box(run("12 March")) + run(" pounds"), ["400 pounds", "12 March"]],
  [
    "a deleted text box",
    `${run("400")}<w:del ${TRACKED}>${box(run("1"))}</w:del>`,
    ["400", "1\u0336"],
  ],
  [
    "hidden text",
    run("Do ") + run("no", HIDDEN) + run("t ", HIDDEN) + run("pay 4") + run("0", HIDDEN),
    ["Do pay 4", "[hidden] not", "[hidden] 0"],
  ],
  ["guides to pronunciation", ruby("とう", "東") + ruby("きょう", "京"), ["東京", "とうきょう"]],
];

for (const [name, content, expected] of CASES) {
  test(`a Word exhibit is read with ${name}`, async () => {
    const xml = `<w:document><w:body>${paragraph(content)}</w:body></w:document>`;
    const file = zipSync({ "word/document.xml": strToU8(xml) });
    const { parts } = await readWord(new Blob([new Uint8Array(file)]));
    expect(parts.map((it) => it.trim())).toEqual(expected);
  });
}
