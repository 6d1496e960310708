// What the other side does to a picture, a reference or a citation is told, since no suggestion can carry it.

import { expect, test } from "@playwright/test";
import { strFromU8, strToU8, unzipSync, zipSync } from "fflate";
import { withCitations } from "../src/export/citations";
import { toDocx } from "../src/export/docx";
import { paragraphsOf } from "../src/export/paragraphs";
import type { RichText, Span } from "../src/format/formatting";
import { fromDocx } from "../src/import/docx";
import { placeOn } from "../src/import/markup";
import { formattingIn } from "../src/review/differences";
import { textOf } from "../src/text/units";
import { run, TRACKED } from "./support/word";

const EXHIBIT = "ab".repeat(32);
const NAMES = new Map([[EXHIBIT, "Deed.pdf"]]);
const PLAN = { bytes: new Uint8Array([1, 2, 3]), type: "png", width: 60, height: 60 };
const HELD = new Map([[EXHIBIT, PLAN]]);
const DRAWING = /<w:r><w:drawing>.*<\/w:drawing><\/w:r>/;

const added = (content: string) => `<w:ins ${TRACKED}>${content}</w:ins>`;
const deleted = (content: string) =>
  `<w:del ${TRACKED}>${content.replace(/w:t\b/g, "w:delText")}</w:del>`;
const retyped = (old: string, now: string) => (all: string) =>
  all.replace(
    new RegExp(`(<w:t [^>]*>[^<]*?)${old}`),
    `$1</w:t></w:r>${deleted(run(old))}${added(run(now))}<w:r><w:t xml:space="preserve">`,
  );

/** Lines after their styles, with some [attribute, words, value]. */
function documentOf(lines: string[][], ...looks: [Span["attribute"], string, string][]): RichText {
  const text = lines.map(([, words]) => words).join("\n");
  const spans = looks.map(([attribute, words, value]): Span => {
    const from = text.indexOf(words) + 1;
    return { attribute, from, to: from + words.length, value };
  });
  lines.reduce((from, [value, words]) => {
    spans.push({ attribute: "paragraph", from, to: from + 1, value });
    return from + words.length + 1;
  }, 0);
  return { text, spans };
}

/** What comes of a change to its export: each suggestion, and then each comment. */
async function returned(base: RichText, change: (xml: string) => string, isItsSource = true) {
  const paragraphs = paragraphsOf(textOf(base.text), formattingIn(base));
  const parts = unzipSync(toDocx(withCitations(paragraphs, NAMES), HELD));
  const edit = (name: string, how: (xml: string) => string) =>
    (parts[name] = strToU8(how(strFromU8(parts[name]))));
  edit("word/document.xml", change);
  parts["word/media/theirs.png"] = new Uint8Array([4, 5, 6]);
  edit("word/_rels/document.xml.rels", (all) =>
    all.replace(
      "</Relationships>",
      '<Relationship Id="theirs" Type="image" Target="media/theirs.png"/>$&',
    ),
  );
  const file = await fromDocx(zipSync(parts));
  const { tracked, unsuggested } = await placeOn(base, file, isItsSource, NAMES, HELD);
  return [
    ...tracked.map(({ from, to, insert }) => `${base.text.slice(from, to)}>${insert}`),
    ...unsuggested.map(({ remarks }) => remarks[0].text),
  ].join("\n");
}

for (const caption of ["The premises", ""])
  test(`a picture that is replaced, cropped, deleted or added is told of: “${caption}”`, async () => {
    const base = documentOf([
      ["", "Rent is 400."],
      [`picture ${EXHIBIT}`, caption],
      ["", "Signed."],
    ]);
    const theirs = (ours: string) => ours.replace(/r:embed="[^"]*"/, 'r:embed="theirs"');
    const drawn = (how: (ours: string) => string, isItsSource = true) =>
      returned(base, (all) => all.replace(DRAWING, how), isItsSource);
    expect(await returned(base, retyped("400", "975"))).toBe("400>975");
    for (const isItsSource of [true, false]) {
      expect(await drawn((it) => it, isItsSource)).toBe("");
      expect(await drawn((it) => deleted(it) + added(theirs(it)), isItsSource)).toMatch(/replaced/);
      expect(await drawn(deleted, isItsSource)).toMatch(/picture here is deleted/);
    }
    expect(await drawn(theirs)).toMatch(/replaced/);
    const cropped = (it: string) => it.replace("<a:stretch>", '<a:srcRect l="50000"/>$&');
    expect(await drawn(cropped)).toMatch(/altered/);
    expect(await drawn(() => "")).toMatch(/picture here is deleted/);
    expect(await drawn((it) => `${it}</w:p><w:p>${theirs(it)}`)).toMatch(/document lacks/);
  });

test("a reference that is typed in is told of, and one that Word has renumbered is not", async () => {
  const clauses = ["Rent is due.", "A deposit is held.", "Notice is written.", "See clause §."];
  const base = documentOf(
    clauses.map((it) => ["number 0", it]),
    ["anchor", clauses[1], "100000000001"],
    ["link", "§", "#100000000001"],
  );
  expect(await returned(base, (all) => all)).toBe("");
  for (const isItsSource of [true, false]) {
    expect(await returned(base, retyped("2", "3"), isItsSource)).toMatch(/reads “3”/);
    expect(await returned(base, retyped("2", "2 and 3"), isItsSource)).toMatch(/reads “2 and 3”/);
  }
  expect(await returned(base, (all) => all.replace(">2<", ">3<"))).toMatch(/reads “3”/);
  const twice = (all: string) => all.replace(/<w:p>.*?<\/w:p>/, "$&$&");
  expect(await returned(base, (all) => retyped("2", "3")(twice(all)))).not.toMatch(/reads/);
});

test("a change within a citation is told of, and one beside it or around it is suggested", async () => {
  const base = documentOf(
    [["", "As the deed shows, 400 pounds are due."]],
    ["link", "the deed shows", `exhibit:${EXHIBIT}#page=12`],
  );
  for (const isItsSource of [true, false]) {
    expect(await returned(base, retyped("12", "14"), isItsSource)).toMatch(
      /^Suggested.*replace “12” with “14”/,
    );
    expect(await returned(base, retyped(", 400", " 975"), isItsSource)).toBe(", 400> 975");
  }
  const struck = (all: string) => all.replace(/<w:r>.*<\/w:r>/, deleted);
  expect(await returned(base, struck)).toBe(`${base.text}>`);
});
