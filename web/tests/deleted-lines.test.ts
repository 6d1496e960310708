// A line that one person deletes while another gives it a style, which must pass to no other line.

import { execFileSync } from "node:child_process";
import { expect } from "@playwright/test";
import { ON } from "../src/format/formatting";
import { saved } from "./support/formatted";
import { type Laptop, TIDELINE } from "./support/laptop";
import { DOCUMENT, type Office, test } from "./support/office";

type Deletion = (office: Office, ann: Laptop, at: number, version: string) => Promise<unknown>;

const importing =
  (text: string): Deletion =>
  (office, ann) =>
    office.ask(ann, "import", { documents: { [DOCUMENT]: text } });

const restoring: Deletion = async (office, ann, _at, version) => {
  const [{ id: document }] = await office.ask(ann, "documents");
  await office.ask(ann, "versions", { restore: { document, version } });
};

const commanding: Deletion = async (office, ann, at) => {
  const edit = ["edit", office.dossier, DOCUMENT, "--at", String(at), "--delete", "6"];
  execFileSync(TIDELINE, ["--home", ann.home, ...edit]);
};

/** Has Ann delete the line "Draft" as Ben makes it a quotation, and says if another became one unmarked. */
async function passesUnmarked(office: Office, above: string, deletion: Deletion) {
  const [text, at] = [`${above}Signed today.\nAnn`, above.length];
  // An import takes no care of styles in a document that has no formatting.
  const bold = {
    attribute: "bold",
    from: text.length - 2,
    to: text.length + 1,
    value: ON,
  } as const;
  const [ann, ben] = await office.found({ text, spans: [bold] }, { Ben: "editor" });
  const version = String((await office.ask(ann, "status")).operations);
  await office.insert(ann, at, "Draft\n");
  await office.sync(ben, ann);
  const page = await office.open(ben);
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  for (const key of ["ArrowUp", "ArrowUp", "Control+Shift+9"]) await page.keyboard.press(key);
  await expect.poll(() => saved(office, ben)).toContain("quote: Draft");
  await deletion(office, ann, at, version);
  await office.sync(ben, ann);
  expect(await office.text(ann)).toMatch(/(^|\n)Signed today\.\nAnn$/);
  expect(await office.text(ann)).not.toContain("Draft");
  const hasPassed = (await saved(office, ann)).includes("quote: Signed today.");
  return hasPassed && (await office.ask(ann, "collisions")).total === 0;
}

test("a line that an import drops from under another hands on no style", async ({ office }) => {
  const deletion = importing("Lease\nSigned today.\nAnn");
  expect(await passesUnmarked(office, "Lease\n", deletion)).toBe(false);
});

test("nor does one that it drops from under a line that it changes", async ({ office }) => {
  const deletion = importing("The rent is 500\nSigned today.\nAnn");
  expect(await passesUnmarked(office, "The rent is 400\n", deletion)).toBe(false);
});

/** What is above the line, and how Ann deletes it. */
const DELETIONS: Record<string, [string, Deletion]> = {
  "an import drops from the top": ["", importing("Signed today.\nAnn")],
  "an import drops from under a blank one": ["Lease\n\n", importing("Lease\n\nSigned today.\nAnn")],
  "a restored version lacks": ["Lease\n", restoring],
  "a command deletes": ["Lease\n", commanding],
};

for (const [how, [above, deletion]] of Object.entries(DELETIONS))
  test(`a line that ${how} hands on no style`, async ({ office }) => {
    const hasPassed = await passesUnmarked(office, above, deletion);
    expect(hasPassed, "the next line is a quotation, and unmarked").toBe(false);
  });
