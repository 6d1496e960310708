// A Word file's tracked changes, comments, prompts and hidden rows, and clause numbers that are typed.

import { expect, test } from "@playwright/test";
import { toDocx } from "../src/export/docx";
import { withTracking } from "../src/export/docx-tracking";
import { strayLabels } from "../src/format/fixed-labels";
import { parseStyle } from "../src/format/styles";
import { fromDocx } from "../src/import/docx";
import type { Annotation } from "../src/import/docx-review";
import { placeOn } from "../src/import/markup";
import { formattingIn } from "../src/review/differences";
import { textOf } from "../src/text/units";
import { accepting, markedUp, spelt } from "./support/markup";
import { cell, paragraph, readWord, run, TRACKED } from "./support/word";

const added = (content: string) => `<w:ins ${TRACKED}>${content}</w:ins>`;
const deleted = (text: string) =>
  `<w:del ${TRACKED}><w:r><w:delText>${text}</w:delText></w:r></w:del>`;
const row = (content: string, properties = "") =>
  `<w:tr><w:trPr>${properties}</w:trPr>${content}</w:tr>`;

/** The text, then each change after its author, and then each comment after the words that it is on. */
async function read(body: string, others = {}) {
  const { text, tracked, annotations } = await readWord(body, others);
  const said = ({ remarks }: Annotation) => remarks.map((it) => `${it.by.name}: ${it.text}`);
  return [
    text,
    ...tracked.map((it) => `${it.by.name}: ${text.slice(it.from, it.to)}>${it.insert}`),
    ...annotations.map((it) => `${text.slice(it.from, it.to)}: ${said(it).join(" | ")}`),
  ];
}

test("a proposed figure is a change under its proposer's name, and no part of the text", async () => {
  const body = paragraph(run("Rent is ") + deleted("400") + added(run("975")) + run(" pounds."));
  expect(await read(body)).toEqual(["Rent is 400 pounds.", "Ben: 400>975"]);
  const two = body.replace(`<w:ins ${TRACKED}`, '<w:ins w:author="Cy"');
  expect(await read(two)).toEqual(["Rent is 400 pounds.", "Ben: 400>", "Cy: >975"]);
});

test("proposed paragraphs, rows, notes and strokes are not agreed text either", async () => {
  const clause = (text: string) =>
    paragraph(added(run(text)), `<w:rPr><w:ins ${TRACKED}/></w:rPr>`);
  const clauses =
    paragraph(run("One.")) + clause("Two.") + clause("Three.") + paragraph(run("End."));
  expect(await read(clauses)).toEqual(["One.\nEnd.", "Ben: >\nTwo.\nThree."]);

  const table = `<w:tbl>${row(cell("Rent") + cell("4"))}${row(cell("Fee") + cell("9"), `<w:ins ${TRACKED}/>`)}</w:tbl>`;
  expect(await read(table)).toEqual(["Rent\t4", "Ben: >\nFee\t9"]);

  const footnotes = `<w:footnote w:id="1">${paragraph(run("Plus tax."))}</w:footnote>`;
  const noted = paragraph(run("Rent") + added('<w:r><w:footnoteReference w:id="1"/></w:r>'));
  expect(await read(noted, { footnotes })).toEqual(["Rent", "Ben: >†\nPlus tax."]);

  const struck = paragraph(run("not", `<w:strike/><w:rPrChange ${TRACKED}><w:rPr/></w:rPrChange>`));
  expect(await readWord(struck)).toMatchObject({
    spans: [],
    tracked: [{ insert: "not", by: { name: "Ben" }, spans: [{ attribute: "strike", value: "1" }] }],
  });
});

test("a change does not quote hidden words, or those that were added and taken back", async () => {
  const body = paragraph(
    run("Pay") + added(run(" now") + run(" Zed", "<w:vanish/>") + deleted(" 9")),
  );
  expect(await read(body)).toEqual(["Pay", "Ben: > now"]);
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
  expect(await read(body, { comments })).toEqual([
    "The \nguarantee stands.",
    "guarantee: Cy: No. | Cy: Why?",
    "The: Cy: Loose.",
  ]);
  const [{ remarks }] = (await readWord(body, { comments })).annotations;
  expect(remarks[0].by.at_s).toBe(Date.UTC(2025, 2, 4, 10) / 1000);
});

test("any changes come back from Word as they went, and leave the text as it was", async () => {
  const uncounted = (all: string[]) => all.map((it) => it.replace(/ #\d+/, ""));
  for (let seed = 1; seed <= 300; seed++) {
    const { old, changes } = markedUp(seed);
    const { paragraphs, left } = withTracking(textOf(old.text), formattingIn(old), changes);
    const [file, wanted] = [await fromDocx(toDocx(paragraphs)), spelt(accepting(old, changes))];
    expect([left, spelt(file)], `seed ${seed}`).toEqual([[], spelt(old)]);
    // A list in Word counts on past a new paragraph, and one here begins again.
    expect(uncounted(spelt(file.accepted)), `seed ${seed}`).toEqual(uncounted(wanted));
    const { tracked, unsuggested } = await placeOn(old, file, true);
    expect([uncounted(spelt(accepting(old, tracked))), unsuggested], `seed ${seed}`).toEqual([
      uncounted(wanted),
      [],
    ]);
    expect(new Set(tracked.map(({ by }) => by.name))).toEqual(
      new Set(changes.map(({ by }) => by.name)),
    );
  }
});

test("what was changed with tracking off is found, if the file's own version is known", async () => {
  const base = { text: "Rent is 400 pounds.\nIt is not due in May.", spans: [] };
  const file = await readWord(
    paragraph(run("Rent is ") + deleted("400") + added(run("975")) + run(" pounds.")) +
      paragraph(run("It is due in ") + deleted("June") + added(run("July")) + run(".", "<w:b/>")),
  );
  const brief = async (isItsSource: boolean) => {
    const { tracked, annotations, unsuggested } = await placeOn(base, file, isItsSource);
    const changes = tracked.map(
      (it) => `${it.by.name}: ${base.text.slice(it.from, it.to)}>${it.insert}`,
    );
    return [
      ...changes,
      ...[...annotations, ...unsuggested].map(
        (it) => `${base.text.slice(it.from, it.to)}: ${it.remarks[0].text}`,
      ),
    ];
  };
  const silent = "Someone, with tracking off";
  expect(await brief(true)).toEqual([
    "Ben: 400>975",
    `${silent}: not >`,
    `${silent} and Ben: May>July`,
    `${silent}: .>.`,
  ]);
  expect(await brief(false)).toEqual([
    "Ben: 400>975",
    "May: Suggested, on words that read otherwise here: replace “June” with “July”",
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
          ? { style: parseStyle("number 0"), clause: { depth: 0, number: it }, text: "Clause" }
          : { style: parseStyle(it.startsWith(" ") ? "indent 1" : ""), text: `${it.trim()} x` },
      ),
    );
  expect(stray(1, " 1.1", " 1.2", " 1.2.1", 2, " 2.1", 3, "3.5 million")).toEqual([]);
  expect(stray(1, " 2.1", 2, " 1.1")).toEqual(["2.1 after 1", "1.1 after 2"]);
  expect(stray(1, " 1.1", " 1.3", " 1.2")).toEqual(["1.3 after 1.1", "1.2 after 1.3"]);
});
