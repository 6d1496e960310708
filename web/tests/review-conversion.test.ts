// A Word file's tracked changes, comments, prompts and hidden rows, and clause numbers that are typed.

import { expect, test } from "@playwright/test";
import { strayLabels } from "../src/format/fixed-labels";
import { parseStyle } from "../src/format/styles";
import { cell, paragraph, readWord, run, TRACKED } from "./support/word";

const added = (content: string) => `<w:ins ${TRACKED}>${content}</w:ins>`;
const deleted = (text: string) =>
  `<w:del ${TRACKED}><w:r><w:delText>${text}</w:delText></w:r></w:del>`;
const row = (content: string, properties = "") =>
  `<w:tr><w:trPr>${properties}</w:trPr>${content}</w:tr>`;

/** The text, and then each comment after the words that it is on. */
async function read(body: string, accepts = false, others = {}) {
  const { text, annotations } = await readWord(body, others, {}, accepts);
  const brief = (remark: string) =>
    remark.replace(/ in Word| The text is as .*| It was acc.*/g, "");
  return [
    text,
    ...annotations.map(
      (it) => `${text.slice(it.from, it.to)}: ${it.remarks.map(brief).join(" | ")}`,
    ),
  ];
}

test("a proposed figure is a comment under its proposer's name, accepted or not", async () => {
  const body = paragraph(run("Rent is ") + deleted("400") + added(run("975")) + run(" pounds."));
  const proposal = "Ben proposed to replace “400” with “975”.";
  expect(await read(body)).toEqual(["Rent is 400 pounds.", `400: ${proposal}`]);
  expect(await read(body, true)).toEqual(["Rent is 975 pounds.", `975: ${proposal}`]);
});

test("proposed paragraphs, rows, notes and strokes are not agreed text either", async () => {
  const clause = (text: string) =>
    paragraph(added(run(text)), `<w:rPr><w:ins ${TRACKED}/></w:rPr>`);
  const clauses =
    paragraph(run("One.")) + clause("Two.") + clause("Three.") + paragraph(run("End."));
  expect(await read(clauses)).toEqual(["One.\nEnd.", "One.: Ben proposed to add “Two.\nThree.”."]);
  expect((await read(clauses, true))[1]).toBe("Two.\nThree.: Ben proposed to add “Two.\nThree.”.");

  const table = `<w:tbl>${row(cell("Rent") + cell("4"))}${row(cell("Fee") + cell("9"), `<w:ins ${TRACKED}/>`)}</w:tbl>`;
  expect(await read(table)).toEqual(["Rent\t4", "4: Ben proposed to add “Fee\t9”."]);

  const footnotes = `<w:footnote w:id="1">${paragraph(run("Plus tax."))}</w:footnote>`;
  const noted = paragraph(run("Rent") + added('<w:r><w:footnoteReference w:id="1"/></w:r>'));
  expect(await read(noted, false, { footnotes })).toEqual([
    "Rent",
    "Rent: Ben proposed to add “ [footnote: Plus tax.]”.",
  ]);

  const struck = paragraph(run("not", `<w:strike/><w:rPrChange ${TRACKED}><w:rPr/></w:rPrChange>`));
  expect((await readWord(struck)).spans).toEqual([]);
  expect((await read(struck))[1]).toBe("not: Ben proposed to change the formatting of “not”.");
});

test("a change does not quote hidden words, or those that were added and taken back", async () => {
  const body = paragraph(
    run("Pay") + added(run(" now") + run(" Zed", "<w:vanish/>") + deleted(" 9")),
  );
  expect(await read(body)).toEqual(["Pay", "Pay: Ben proposed to add “ now”."]);
});

test("every comment keeps its words, with its replies, even if it marks none", async () => {
  const marks = (name: string) =>
    [0, 1].map((id) => `<w:commentRange${name} w:id="${id}"/>`).join("");
  const comments = ["No.", "Why?", "Loose."]
    .map(
      (it, id) =>
        `<w:comment w:id="${id}" w:author="Cy" w:date="2025-03-04T10:00:00Z">${paragraph(run(it))}</w:comment>`,
    )
    .join("");
  const body =
    paragraph(run("The ")) +
    paragraph(marks("Start") + run("guarantee") + marks("End") + run(" stands."));
  const by = "Cy (2025-03-04) commented:\n";
  expect(await read(body, false, { comments })).toEqual([
    "The \nguarantee stands.",
    `guarantee: ${by}No. | ${by}Why?`,
    `The: ${by}Loose.`,
  ]);
});

test("an empty field's prompt and a hidden row are left out, and reported", async () => {
  const field = `<w:sdt><w:sdtPr><w:showingPlcHdr/></w:sdtPr><w:sdtContent>${run("1,000")}${run(" pounds")}</w:sdtContent></w:sdt>`;
  const table = `<w:tbl>${row(cell("Rent"))}${row(cell("Floor"), "<w:hidden/>")}</w:tbl>`;
  const { text, cautions } = await readWord(paragraph(run("It is ") + field) + table);
  expect(text).toBe("It is ______\nRent");
  expect(cautions.join()).toMatch(/the prompt “1,000 pounds”.*a hidden row/);
});

test("typed clause numbers that do not follow are noticed, and other figures are not", () => {
  const stray = (...lines: (number | string)[]) =>
    strayLabels(
      lines.map((it) =>
        typeof it === "number"
          ? { style: parseStyle("number 0"), number: it, text: "Clause" }
          : { style: parseStyle(it.startsWith(" ") ? "indent 1" : ""), text: `${it.trim()} x` },
      ),
    );
  expect(stray(1, " 1.1", " 1.2", " 1.2.1", 2, " 2.1", 3, "3.5 million")).toEqual([]);
  expect(stray(1, " 2.1", 2, " 1.1")).toEqual(["2.1 after 1", "1.1 after 2"]);
  expect(stray(1, " 1.1", " 1.3", " 1.2")).toEqual(["1.3 after 1.1", "1.2 after 1.3"]);
});
