// Clauses that read 4.2, references to them, and pages: to Word and back.

import { expect, test } from "@playwright/test";
import { strFromU8, unzipSync } from "fflate";
import { toDocx } from "../src/export/docx";
import { toMarkdown } from "../src/export/markdown";
import { omissionsOf } from "../src/export/omissions";
import type { RichText } from "../src/format/formatting";
import { fromDocx } from "../src/import/docx";
import { fromHtml } from "../src/import/html";
import { contract } from "./support/contract";
import { lines, paragraphsIn } from "./support/formatted";
import { definition, level, list, numbered, paragraph, run, wordFile } from "./support/word";

const numbering =
  definition(
    1,
    level(0, "decimal", "%1.") + level(1, "decimal", "%1.%2") + level(2, "lowerLetter", "(%3)"),
  ) + list(1);
const marked = (name: string) => `<w:bookmarkStart w:id="1" w:name="${name}"/>`;
const field = (instruction: string, result: string) =>
  `<w:fldSimple w:instr=" REF ${instruction} \\h ">${run(result)}</w:fldSimple>`;
const throughWord = (rich: RichText) => fromDocx(toDocx(paragraphsIn(rich)));

test("Word's clauses count on, and its references follow them", async () => {
  const body = [
    paragraph(
      run("See ") + field("_Ref1 \\w", "\u200e2.1(a)") + run(", ") + field("Late \\n", "(a)"),
    ),
    ...["Rent", "Monthly", "Term", "A year"].map((it, nth) =>
      paragraph(run(it), numbered(nth % 2)),
    ),
    paragraph(marked("_Ref1") + marked("Late") + run("Or less"), numbered(2)),
  ];
  const file = await fromDocx(wordFile(body.join(""), { numbering }));
  const clauses = ["1. Rent", "1.1 Monthly", "2. Term", "2.1 A year", "(a) Or less"];
  expect(lines(file)).toEqual(["See 2.1(a), (a)", ...clauses]);
  expect([file.text.split("\n")[0], file.cautions]).toEqual(["See §, §", []]);
  file.spans.find(({ value }) => value === "number 0")!.value = "number 0 7";
  expect(lines(file)[0]).toBe("See 8.1(a), (a)");
});

test("a letter is not taken for a Roman numeral, nor a Roman numeral for a letter", async () => {
  for (const [depth, format, pasted, labels] of [
    [2, "lowerLetter", "alpha-lower", ["(a)", "(b)", "(c)", "(d)"]],
    [1, "lowerRoman", "roman-lower", ["(i)", "(ii)", "(iii)", "(iv)"]],
  ] as const) {
    const numbering = definition(1, level(depth, format, `(%${depth + 1})`)) + list(1);
    const outer = [level(0, "decimal", "%1."), level(1, "lowerLetter", "(%2)")].slice(0, depth);
    const leads = outer.map((_, nth) => paragraph(run("Lead"), numbered(nth)));
    const items = labels.map(() => paragraph(run("Pay"), numbered(depth)));
    const file = await fromDocx(
      wordFile([...leads, ...items].join(""), {
        numbering: numbering.replace("<w:lvl ", `${outer.join("")}$&`),
      }),
    );
    const item = (label: string) =>
      `<p style='mso-list:l0 level${depth + 1} lfo1'><span style='mso-list:Ignore'>${label}</span>Pay</p>`;
    const sheet = `<style>@list l0:level${depth + 1}\n{mso-level-number-format:${pasted};}</style>`;
    const fixed = labels.map((it) => `${it} Pay`);
    expect(file.text.split("\n").slice(depth)).toEqual(fixed);
    expect(fromHtml(sheet + labels.map(item).join("")).text.split("\n")).toEqual(fixed);
  }
});

test("a reference is reported if it was out of date, or cannot follow its clause", async () => {
  const body = [
    paragraph(
      marked("Top") + run("See ") + field("Rent \\r", "3") + run(" and ") + field("Top \\r", "0"),
    ),
    paragraph(marked("Rent") + run("Rent"), numbered(0)),
  ];
  const file = await fromDocx(wordFile(body.join(""), { numbering }));
  expect(lines(file)).toEqual(["See 1 and 0", "1. Rent"]);
  expect(file.cautions.join()).toMatch(
    /fixed text here.*“3” in a reference that was out of date, and reads “1”/,
  );
});

test("any contract comes back from Word with its labels, references, header and breaks", async () => {
  for (let seed = 0; seed < 300; seed++) {
    const sent = contract(seed);
    const back = await throughWord(sent);
    expect(lines(back), `seed ${seed}`).toEqual(lines(sent));
    expect(back.text, `seed ${seed}`).toBe(sent.text);
    const kinds = (it: RichText) => paragraphsIn(it).map(({ style }) => style.kind);
    expect(kinds(back), `seed ${seed}`).toEqual(kinds(sent));
    expect(back.cautions, `seed ${seed}`).toEqual([]);
  }
});

test("Word is given one list to count, and fields to update", () => {
  const styles = ["number 0", "number 1.", "number 2", "number 0", "number 1."];
  const spans: RichText["spans"] = [
    ...styles.map(
      (value, nth) => ({ attribute: "paragraph", from: 2 * nth, to: 2 * nth + 1, value }) as const,
    ),
    { attribute: "anchor", from: 5, to: 6, value: "7" },
    { attribute: "link", from: 9, to: 10, value: "#7" },
  ];
  const paragraphs = paragraphsIn({ text: "a\nb\nc\nd\n§", spans });
  const body = strFromU8(unzipSync(toDocx(paragraphs))["word/document.xml"]);
  expect(new Set(body.match(/numId w:val="\d+"/g)).size).toBe(1);
  expect(body).toMatch(/w:name="_Ref7".*REF _Ref7 \\w \\h.*>1\.1\(a\)</);
  expect(toMarkdown(paragraphs)).toContain("1.1(a)");

  const broken = paragraphsIn({ text: "a\nb\nc\nd\n§", spans: spans.toSpliced(5, 1) });
  expect(toMarkdown(broken)).toContain("§?");
  expect(omissionsOf(broken, "paper")).toMatchObject([
    { what: expect.stringMatching(/clause has gone/) },
  ]);
});
