// A returned Word file is held against the suggestions and comments that went out in it.

import { expect, type Page } from "@playwright/test";
import { strFromU8, strToU8, unzipSync, zipSync } from "fflate";
import type { Pictures } from "../src/exhibits/pictures";
import { toWord } from "../src/export/word";
import { toFormats, toFormatting, toSpans } from "../src/format/wire";
import { fromDocx } from "../src/import/docx";
import { placeOn, toMarkup } from "../src/import/markup";
import type { Suggestion } from "../src/peer/types";
import { textOf } from "../src/text/units";
import { markedUp } from "./support/markup";
import { dialog, DOCUMENT, downloaded, type Office, press, test } from "./support/office";
import { run, TRACKED } from "./support/word";

const LEASE = "Rent is 400.\nPets are allowed.\nSigned.";
const MARKED = "Export with suggestions and comments (.docx)";
const added = (words: string) => `<w:ins ${TRACKED}>${run(words)}</w:ins>`;
const deleted = (words: string) =>
  `<w:del ${TRACKED}><w:r><w:delText>${words}</w:delText></w:r></w:del>`;
/** Puts some XML in place of some words of a run. */
const typed = (words: string, xml: string) => (all: string) =>
  all.replace(
    new RegExp(`(<w:t [^>]*>[^<]*?)${words}`),
    `$1</w:t></w:r>${xml}<w:r><w:t xml:space="preserve">`,
  );
const answered = (kept: string, dropped: string) => (all: string) =>
  all
    .replace(new RegExp(`<w:${dropped} [^>]*[^/]>.*?</w:${dropped}>`, "g"), "")
    .replace(new RegExp(`</?w:${kept}( [^>]*)?>`, "g"), "")
    .replaceAll("w:delText", "w:t");
const [accepted, rejected] = [answered("ins", "del"), answered("del", "ins")];

type Parts = Record<string, Uint8Array>;

/** The lease, with some suggestions, each as the words before it, those that it replaces, and its own. */
async function lease(office: Office, ...suggestions: [string, string, string][]) {
  const [ann] = await office.found(LEASE);
  for (const [before, was, insert] of suggestions) {
    const at = LEASE.indexOf(before + was) + before.length;
    await office.ask(ann, "suggestions", { document: DOCUMENT, at, delete: was.length, insert });
  }
  const page: Page = await office.open(ann);
  await expect(page.locator(".suggestion")).toHaveCount(suggestions.length);
  const listed = async (): Promise<{ op: string; was: string; insert: string }[]> =>
    (await office.ask(ann, "suggestions")).listed;
  return {
    ann,
    page,
    waiting: async () => (await listed()).map(({ was, insert }) => `${was}>${insert}`).sort(),
    async said(): Promise<string[]> {
      const threads: { remarks: { text: string }[] }[] = await office.ask(ann, "comments");
      return threads.map(({ remarks }) => remarks.map(({ text }) => text).join(" | ")).sort();
    },
    async answerAll(accept: boolean) {
      await office.ask(ann, "answers", {
        suggestions: (await listed()).map(({ op }) => op),
        accept,
      });
      return office.text(ann);
    },
    async send(button = MARKED): Promise<Parts> {
      await press(page, "File");
      return unzipSync(await downloaded(page, button));
    },
    async receive(file: Parts, change = (all: string) => all, part = "word/document.xml") {
      const changed = { ...file, [part]: strToU8(change(strFromU8(file[part]))) };
      await press(page, /^Import/);
      await page
        .getByLabel("Word, Markdown or text files")
        .setInputFiles({ name: "lease.docx", mimeType: "", buffer: Buffer.from(zipSync(changed)) });
      await expect(page.getByLabel("Bring it into").locator(":checked")).toHaveText(/exported/);
      await dialog(page).getByRole("button", { name: "Import" }).click();
      await expect(dialog(page)).toBeHidden();
    },
  };
}

for (const [how, change] of [
  ["strikes out", typed(" not", deleted(" not"))],
  ["rejects", rejected],
  ["accepts and deletes", (all: string) => typed(" not", deleted(" not"))(accepted(all))],
] as const)
  test(`a suggestion that the other side ${how} is named, once`, async ({ office }) => {
    const it = await lease(office, ["Pets are", "", " not"]);
    const file = await it.send();
    for (let round = 0; round < 2; round++) await it.receive(file, change);
    const told = "The suggestion to add “ not” is struck out, rejected or altered in the file.";
    await expect(it.page.locator(".notices")).toContainText(told);
    expect([await it.said(), await it.waiting()]).toEqual([[told], ["> not"]]);
  });

test("so is a deletion that they reject, beside a change of their own", async ({ office }) => {
  const it = await lease(office, ["Pets", " are", ""]);
  await it.receive(await it.send(), (all) => rejected(all).replace("Signed", "Sealed"));
  expect(await it.said()).toEqual([expect.stringContaining("to delete “ are” is struck out")]);
  expect(await it.waiting()).toEqual([" are>", "Signed>Sealed"]);
});

test("a figure that answers ours is a rival to it, and is not added to it", async ({ office }) => {
  const it = await lease(office, ["", "400", "975"]);
  const file = await it.send();
  const counter = (all: string) =>
    typed("975", deleted("975"))(all).replace("</w:ins>", `$&${added("500")}`);
  for (let round = 0; round < 2; round++) await it.receive(file, counter);
  expect(await it.waiting()).toEqual(["400>500", "400>975"]);
  expect(await it.said()).toEqual([expect.stringMatching(/“975”.*“500”/)]);
  expect(await it.answerAll(true)).toMatch(/^Rent is (500|975)\./);
});

test("words that we add and they shorten are not added twice", async ({ office }) => {
  const it = await lease(office, ["allowed", "", " in the yard and the hall"]);
  await it.receive(await it.send(), typed(" and the hall", deleted(" and the hall")));
  expect(await it.said()).toEqual([expect.stringContaining("would add “ in the yard”")]);
  expect(await it.answerAll(true)).toContain("allowed in the yard and the hall.");
});

test("suggestions that they accept are no news, and what else they change is", async ({
  office,
}) => {
  const it = await lease(
    office,
    ["", "Rent is 400", "The Rent is 400 a month"],
    ["\n", "", "Cats are Pets and "],
    ["allowed.", "", "\nSigned twice."],
  );
  const file = await it.send();
  await it.receive(file, accepted);
  await expect(it.page.locator(".notices")).toContainText("0 suggestions and 0 comments came in");
  await expect(it.page.locator(".notices")).not.toContainText("tracking off");
  await it.receive(file, (all) => accepted(all).replace("Signed.", "Signed here."));
  expect(await it.said()).toEqual([]);
  expect(await it.answerAll(true)).toBe(
    "The Rent is 400 a month.\nCats are Pets and Pets are allowed.\nSigned twice.\nSigned here.",
  );
});

test("a clean copy is not held against suggestions that stayed here", async ({ office }) => {
  const it = await lease(office, ["", "400", "975"], ["Pets are", "", " not"]);
  const file = await it.send("Export for Word");
  await it.answerAll(false);
  await it.receive(file, typed("400", deleted("400") + added("975")));
  expect([await it.said(), await it.waiting()]).toEqual([[], ["400>975"]]);
});

test("a revised second return does not double what was accepted from the first", async ({
  office,
}) => {
  const it = await lease(office);
  const file = await it.send("Export for Word");
  await it.receive(file, typed("allowed", run("allowed") + added(" indoors")));
  await it.answerAll(true);
  await it.receive(file, typed("allowed", run("allowed") + added(" indoors only")));
  expect(await it.waiting()).toEqual([]);
  expect(await it.said()).toEqual([expect.stringContaining("would add “ indoors only”")]);
});

test("their reply joins a comment that was reworded, though we have since said the same", async ({
  office,
}) => {
  const it = await lease(office, ["", "Signed", "Sealed"]);
  const [{ id: document }] = await office.ask(it.ann, "documents");
  const comment = { document, operations: 1e9, from: 8, to: 11, text: "Is 400 right?" };
  const { op } = await office.ask(it.ann, "comments", { comment });
  const file = await it.send();
  await office.ask(it.ann, "comments", { reword: { remark: op, text: "Is 400 fair?" } });
  await office.ask(it.ann, "comments", { reply: { thread: op, text: "Yes." } });
  const extended = strFromU8(file["word/commentsExtended.xml"]).replace(
    "</w15:commentsEx>",
    '<w15:commentEx w15:paraId="0000000A" w15:paraIdParent="00000001"/>$&',
  );
  file["word/commentsExtended.xml"] = strToU8(extended);
  const reply = `<w:comment w:id="9" w:author="Cy"><w:p w14:paraId="0000000A">${run("Yes.")}</w:p></w:comment>$&`;
  for (let round = 0; round < 2; round++)
    await it.receive(file, (all) => all.replace("</w:comments>", reply), "word/comments.xml");
  expect(await it.said()).toEqual(["Is 400 fair? | Yes. | Yes."]);
});

test("any suggestions are no news when they come back, untouched or accepted", async ({
  office,
}) => {
  const [ann] = await office.found(LEASE);
  const pictures = { loaded: new Map(), names: new Map() } as Pictures;
  for (let seed = 1; seed <= 100; seed++) {
    const { old, changes } = markedUp(seed);
    const make = {
      name: `${seed}`,
      text: old.text,
      formats: toFormats(textOf(old.text), old.spans),
    };
    const { op: document } = await office.ask(ann, "filing", { make });
    const draft = () => office.ask(ann, `drafts/${document}`);
    const ours = toMarkup(old.text, { tracked: changes, annotations: [], unsuggested: [] });
    await office.ask(ann, "markup", { document, basis: (await draft()).basis, ...ours });
    const { listed } = await office.ask(ann, `suggestions?document=${document}`);
    const [{ basis, formats }, text] = [await draft(), textOf(old.text)];
    const sheet = { text, formatting: toFormatting(text, formats), origin: { document, basis } };
    const file = await fromDocx(await toWord(sheet, pictures, listed));
    const agreed = { ...file, ...file.accepted, tracked: [], hunks: [], restyler: () => undefined };
    for (const it of [file, agreed]) {
      const placed = await placeOn({ text: old.text, spans: toSpans(text, formats) }, it, true);
      const markup = { ...file.origin, exported: true, ...toMarkup(old.text, placed) };
      const { departures, remarks } = await office.ask(ann, "markup", markup);
      const now: Suggestion[] = (await office.ask(ann, `suggestions?document=${document}`)).listed;
      const worded = (all: Suggestion[]) => all.filter(({ was, insert }) => was !== insert);
      expect([departures, remarks, worded(now)], `seed ${seed} ${it === file}`).toEqual([
        [],
        0,
        worded(listed),
      ]);
    }
  }
});

const formatted = (words: string, look: string) =>
  `<w:r><w:rPr>${look}</w:rPr><w:t xml:space="preserve">${words}</w:t></w:r>`;

for (const [how, answer] of [
  ["still tracks", (all: string) => all],
  ["has accepted", accepted],
  [
    "has typed among",
    typed(" the", `</w:ins>${added(" big")}<w:ins w:author="Ann">${run(" the")}`),
  ],
] as const)
  test(`the striking of suggested words that a file ${how} is told, once`, async ({ office }) => {
    const it = await lease(office, ["allowed", "", " only in the yard"]);
    const file = await it.send();
    const struck = (all: string) =>
      answer(typed("only in", formatted("only in", "<w:strike/>"))(all));
    for (let round = 0; round < 2; round++) await it.receive(file, struck);
    expect(await it.said()).toEqual([expect.stringContaining("has “only in” struck through")]);
  });

test("so is the style that they give a suggested paragraph", async ({ office }) => {
  const it = await lease(office, ["allowed.", "", "\nNo dogs."]);
  const headed = (all: string) =>
    all.replace(/<w:pPr>(?=((?!<\/w:p>).)*No dogs)/, '$&<w:pStyle w:val="Heading1"/>');
  await it.receive(await it.send(), headed);
  expect(await it.said()).toEqual([expect.stringContaining("of the style “heading 1”")]);
});

test("withdrawn suggestions are told of if the file has accepted them, and not if it tracks them", async ({
  office,
}) => {
  const it = await lease(office, ["", "400", "450"], ["Pets", " are", ""], ["Signed", "", " here"]);
  const file = await it.send();
  await it.answerAll(false);
  await it.receive(file);
  expect(await it.said()).toEqual([]);
  for (let round = 0; round < 2; round++) await it.receive(file, accepted);
  const told = expect.stringContaining("is accepted in the file, but has been rejected");
  expect([await it.said(), await it.waiting()]).toEqual([[told, told, told], []]);
});

test("those that both sides have accepted are no news", async ({ office }) => {
  const it = await lease(office, ["", "400", "450"], ["Signed", "", " here"]);
  const file = await it.send();
  await it.answerAll(true);
  await it.receive(file, accepted);
  expect([await it.said(), await it.waiting()]).toEqual([[], []]);
});

for (const [was, insert] of [
  ["", " Or less."],
  [" 400.", ""],
  ["400.", "450!"],
])
  for (const [how, answer] of [
    ["keep", (all: string) => all],
    ["reject", rejected],
  ] as const)
    test(`their change to the next paragraph is theirs, if they ${how} “${was}>${insert}”`, async ({
      office,
    }) => {
      const it = await lease(office, ["Rent is 400.".slice(0, 12 - was.length), was, insert]);
      const theirs = typed("Pets", deleted("Pets") + added("Cats"));
      await it.receive(await it.send(), (all) => theirs(answer(all)));
      const { listed } = await office.ask(it.ann, "suggestions");
      const name = /w:author="([^"]*)"/.exec(TRACKED)![1];
      expect(listed.slice(1)).toMatchObject([
        { was: "Pets", insert: "Cats", claimed_author: name },
      ]);
      expect(await it.said()).toHaveLength(Number(how === "reject"));
    });
