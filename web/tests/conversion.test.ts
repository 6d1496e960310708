// Formatting on its way in and out, and the structure that holds it, with no browser and no peer.

import { readFileSync } from "node:fs";
import { expect, test } from "@playwright/test";
import { strFromU8, strToU8, unzipSync, zipSync } from "fflate";
import { toDocx } from "../src/export/docx";
import { toMarkdown } from "../src/export/markdown";
import { EMPHASES, type RichText, type Span } from "../src/format/formatting";
import { Runs } from "../src/format/runs";
import { fromDocx } from "../src/import/docx";
import { fromHtml } from "../src/import/html";
import { fromMarkdown } from "../src/import/markdown";
import { dice } from "./support/dice";
import { lines, paragraphsIn, spell } from "./support/formatted";

const spelt = (rich: RichText) => spell(paragraphsIn(rich));

test("runs hold what a plain array would, across many chunks", () => {
  const roll = dice(1);
  let [runs, model] = [Runs.blank(5000), Array<string>(5000).fill("")];
  for (let step = 0; step < 3000; step++) {
    const from = 1 + roll(model.length);
    const to = Math.min(model.length, from + roll(roll(200) ? 4 : 900));
    const run = { length: roll(9), value: ["", "a", "b"][roll(3)] };
    runs = runs.replace(from, to, [run]);
    model.splice(from, to - from, ...Array(run.length).fill(run.value));
  }
  const stretches = runs.between(0, Infinity);
  expect(stretches.length).toBeGreaterThan(500);
  expect(stretches.flatMap(({ from, to, value }) => Array(to - from).fill(value))).toEqual(model);
});

/** Awkward characters, with emphases, links and styles that begin and end anywhere. */
function randomDocument(seed: number): RichText {
  const roll = dice(seed);
  const pieces = [..."*_`#>-+=|~[]()<&!\\.:^ ", "1", "7.", "word", "é", "  ", "&amp;", "<u>"];
  const styles = ["", "", "heading 2", "quote", "bullet 0", "number 0"];
  const spans: Span[] = [];
  let text = "";
  for (let line = 0; line < 4; line++) {
    if (line) text += "\n";
    const start = text.length;
    spans.push({ attribute: "paragraph", from: start, to: start + 1, value: styles[roll(6)] });
    for (let count = 1 + roll(8); count; count--) text += pieces[roll(pieces.length)];
    for (let count = roll(4); count; count--) {
      const from = start + 1 + roll(text.length - start);
      const range = { from, to: from + 1 + roll(text.length + 1 - from) };
      if (roll(5)) spans.push({ attribute: EMPHASES[roll(4)], ...range, value: "1" });
      else spans.push({ attribute: "link", ...range, value: "https://example.org/a_(b)?c&d" });
    }
  }
  return { text, spans };
}

test("any characters, formatted in any way, come back from Markdown and from Word", async () => {
  for (let seed = 1; seed <= 1000; seed++) {
    const paragraphs = paragraphsIn(randomDocument(seed));
    const markdown = toMarkdown(paragraphs);
    expect(spelt(fromMarkdown(markdown)), `seed ${seed}: ${markdown}`).toEqual(spell(paragraphs));
    if (seed > 60) continue;
    expect(spelt(await fromDocx(toDocx(paragraphs))), `seed ${seed}`).toEqual(spell(paragraphs));
  }
});

test("a paste from Word keeps its numbers, as a list or else as text, and its footnotes", () => {
  const item = (level: number, label: string, text: string) =>
    `<p class=MsoListParagraph style='mso-list:l0 level${level} lfo1'><![if !supportLists]>` +
    `<span style='mso-list:Ignore'>${label}<span>&nbsp;&nbsp; </span></span><![endif]>${text}<o:p></o:p></p>\n`;
  const html =
    "<html><head><style>p {}</style></head><body><!--StartFragment-->" +
    item(1, "7.", "Seventh,\n wrapped") +
    item(2, "(a)", "Inner") +
    "<h2>Gap</h2>" +
    item(1, "8.", "Eighth") +
    item(2, "8.1", "Clause") +
    item(1, "·", "Bullet") +
    "<p>10<sup>2</sup><a href='#_ftn1' name='_ftnref1'><span>[1]</span></a></p>" +
    "<div id=ftn1><p><a href='#_ftnref1' name='_ftn1'>[1]</a> The <i>deed</i>.</p></div>";
  expect(spelt(fromHtml(html))).toEqual([
    "number 0 #7: Seventh, wrapped",
    "number 1 #1: Inner",
    "heading 2: Gap",
    "number 0 #8: Eighth",
    "number 1 #1: Clause",
    "bullet 0: Bullet",
    "10²[1]",
    "note #1: The <italic>deed</>.",
  ]);
  expect(lines(fromHtml(html))).toContain("8.1 Clause");
});

test("a paste from Google Docs is not all bold, and merged cells keep their columns", () => {
  const html =
    '<b style="font-weight:normal"><p><span style="font-weight:400;white-space:pre-wrap">Plain </span>' +
    '<span style="font-weight:700">bold</span></p><table><tr><td colspan=2><p>a</p><p>b</p><td>c' +
    "<tr><td><td>d<table><tr><td>e<td>f</table><td>g</table></b>";
  expect(spelt(fromHtml(html))).toEqual([
    "Plain <bold>bold</>",
    "row: a b\t\tc",
    "row: \td e f\tg",
  ]);
});

/** Files that Word made, which come with Mammoth. */
const sample = (name: string) =>
  readFileSync(new URL(`../node_modules/mammoth/test/test-data/${name}.docx`, import.meta.url));

test("Word's own files are read, and what is left out is said", async () => {
  const read = async (name: string) => spelt(await fromDocx(sample(name)));
  expect(await read("simple-list")).toEqual(["bullet 0: Apple", "bullet 0: Banana"]);
  expect(await read("tables")).toEqual([
    "Above",
    "row: Top left\tTop right",
    "row: Bottom left\tBottom right",
    "Below",
  ]);
  expect(await read("footnotes")).toEqual([
    "Ouch[1].[2]",
    "note #1: A tachyon walks into a bar.",
    "note #2: Fin.",
  ]);
  expect((await fromDocx(sample("tiny-picture"))).pictures).toMatchObject([{ extension: "png" }]);
  expect((await fromDocx(sample("comments"))).annotations).toHaveLength(2);
});

test("the numbers of a Word file's paragraphs do not change", async () => {
  const listed = fromHtml(
    "<ol start=7><li>a<ol><li>b<li>c</ol></ol><h2>Gap</h2><ol start=8><li>d</ol>",
  );
  const file = toDocx(paragraphsIn(listed));
  expect(spelt(await fromDocx(file))).toEqual(spelt(listed));

  const parts = unzipSync(file);
  const clauses = strFromU8(parts["word/numbering.xml"])
    .replaceAll("(%2)", "%1.%2")
    .replaceAll("lowerLetter", "decimal");
  const read = await fromDocx(zipSync({ ...parts, "word/numbering.xml": strToU8(clauses) }));
  expect(lines(read).slice(0, 3)).toEqual(["7. a", "7.1 b", "7.2 c"]);
});

test("a Word file that would fill the memory is refused", async () => {
  const bomb = zipSync({ "word/document.xml": new Uint8Array(65 << 20) }, { level: 1 });
  await expect(fromDocx(bomb)).rejects.toThrow("too large");
});
