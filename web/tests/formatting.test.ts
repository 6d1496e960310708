// Formatting on real peers: it is data beside the text, and an edit like any other.

import { expect, type Page } from "@playwright/test";
import { toMarkdown } from "../src/export/markdown";
import { paragraphsOf } from "../src/export/paragraphs";
import { fromMarkdown } from "../src/import/markdown";
import { dice } from "./support/dice";
import { saved, savedDocument } from "./support/formatted";
import {
  agree,
  DOCUMENT,
  downloaded,
  inputMethod,
  press,
  sheet,
  test,
  transfer,
  truth,
  visit,
} from "./support/office";

async function keys(page: Page, ...all: string[]) {
  for (const key of all) await page.keyboard.press(key);
}

/** A colleague's cursor can cut an element in two, so the words of all that match are joined. */
function expectWords(page: Page, selector: string, words: string) {
  const joined = async () => (await sheet(page).locator(selector).allTextContents()).join("");
  return expect.poll(joined).toBe(words);
}

test("the toolbar and the shortcuts format, and add no character", async ({ office }) => {
  const [ann, ben] = await office.found("", { Ben: "editor" });
  const [page, bens] = [await office.open(ann), await office.open(ben)];
  await keys(page, "Control+b", "Control+b");
  await press(page, "Normal text");
  await page.getByRole("button", { name: "Heading 1" }).click();
  await page.keyboard.type("Pier 🌊\nSold ");
  await keys(page, "Control+b");
  await page.keyboard.type("twice");
  await keys(page, "Control+b");
  await page.keyboard.type(", see deed");
  await keys(page, "Control+Shift+ArrowLeft", "Control+k");
  await page.getByLabel("Address").fill("example.org/deed");
  await agree(page, "Apply");
  await page.keyboard.type(".\n");
  await press(page, "Numbered list");
  await page.keyboard.type("price\n");
  await keys(page, "Tab");
  await page.keyboard.type("cash\n\nbuyer\n\n**End**");
  await keys(page, "Shift+Home");
  await press(page, "Italic");

  const expected = [
    "heading 1: Pier 🌊",
    "Sold <bold>twice</>, see <https://example.org/deed>deed</>.",
    "number 0 #1: price",
    "number 1 #1: cash",
    "number 0 #2: buyer",
    "<italic>**End**</>",
  ];
  await expect.poll(() => saved(office, ben)).toEqual(expected);
  expect(await office.text(ben)).toBe(
    "Pier 🌊\nSold twice, see deed.\nprice\ncash\nbuyer\n**End**",
  );
  await expect(page.getByRole("button", { name: "Italic" })).toHaveAttribute(
    "aria-pressed",
    "true",
  );
  await expectWords(bens, "strong", "twice");
  await expect(sheet(bens).locator('[data-label="(a)"]')).toHaveText("cash");
  await press(bens, "Outline");
  await press(bens, "Pier 🌊");
  await bens.keyboard.type("The ");
  await expect(bens.getByRole("complementary", { name: "Outline" })).toHaveText("The Pier 🌊");
  await visit(bens, "History");
  await expect(bens.locator(".past .heading")).toHaveText("The Pier 🌊");
});

test("a table and a footnote are made by keyboard, and a click finds its cell", async ({
  office,
}) => {
  const [ann] = await office.found("Valued");
  const page = await office.open(ann);
  await keys(page, "Control+Alt+f");
  await page.keyboard.type("By the council.");
  await keys(page, "Control+Alt+f");
  await page.keyboard.type(" so:");
  await press(page, "Insert");
  await press(page, "Table");
  const long = "a cell with so many words in it that they wrap onto a second line and then a third";
  for (const text of [long, "b", "", "d"]) {
    await page.keyboard.type(text);
    await keys(page, "Tab");
  }
  await keys(page, "Backspace", "Delete");
  await page.keyboard.type("e");
  await page.locator(".row").first().locator(".cell").nth(2).click();
  await page.keyboard.type("c");
  await page.locator(".cell", { hasText: /^b$/ }).click();
  await page.keyboard.type("!");
  await press(page, "Insert");
  await press(page, "Column after");
  await keys(page, "Enter", "Enter", "Enter");
  await expect
    .poll(() => saved(office, ann))
    .toEqual([
      "Valued[1] so:",
      `row: ${long}\tb!\t\tc`,
      "row: d\te\t\t",
      "",
      "",
      "note #1: By the council.",
    ]);
});

test("undo brings formatting back, among a colleague's edits and after another document", async ({
  office,
}) => {
  const [ann, ben] = await office.found(fromMarkdown("Intro\n\n## The **old** pier\n\nEnd"), {
    Ben: "editor",
  });
  await office.ask(ann, "filing", { make: { name: "Other", text: "Elsewhere" } });
  const page = await office.open(ann);
  await keys(
    page,
    "Shift+Home",
    "Control+u",
    "Control+Home",
    "End",
    "Shift+ArrowDown",
    "Shift+End",
    "Delete",
  );
  await expect.poll(() => saved(office, ben)).toEqual(["Intro", "<underline>End</>"]);
  await expect(truth(page)).toHaveText(/^Saved/);
  await visit(page, "Other");
  await expect(sheet(page)).toHaveText("Elsewhere");
  await office.insert(ben, 6, "The ");
  await office.insert(ben, 0, "🌊");
  await expect.poll(() => office.text(ann)).toBe("🌊Intro\nThe End");

  await visit(page, DOCUMENT);
  await expect(sheet(page)).toContainText("The End");
  await press(page, "Undo");
  const restored = ["🌊Intro", "heading 2: The <bold>old</> pier"];
  await expect.poll(() => saved(office, ben)).toEqual([...restored, "The <underline>End</>"]);
  await keys(page, "Control+z");
  await expect.poll(() => saved(office, ben)).toEqual([...restored, "The End"]);
  await keys(page, "Control+y");
  await expect.poll(() => saved(office, ben)).toEqual([...restored, "The <underline>End</>"]);
});

test("people who format and type at random, at once, end with what their peers have", async ({
  office,
}) => {
  const [ann, ben] = await office.found(
    fromMarkdown("🌊 **one** [two](https://a.example) three\n\n1. four\n2. five"),
    { Ben: "editor" },
  );
  const pages = [await office.open(ann), await office.open(ann), await office.open(ben)];
  const strokes = [
    "ArrowLeft",
    "ArrowUp",
    "Backspace",
    "Enter",
    "Delete",
    "Control+z",
    "Control+y",
    "Control+Shift+ArrowLeft",
    "Control+b",
    "Control+i",
    "Control+Shift+7",
    "Control+Alt+2",
    "Control+Alt+f",
  ];
  await Promise.all(
    pages.map(async ({ keyboard }, seed) => {
      const roll = dice(seed + 1);
      for (let stroke = 0; stroke < 120; stroke++)
        await (roll(3)
          ? keyboard.press(strokes[roll(strokes.length)])
          : keyboard.type(["a ", "🦀", "é"][roll(3)]));
    }),
  );
  for (const page of pages) await expect(truth(page)).toHaveText(/^Saved/);
  const digest = async (laptop: typeof ann) => (await office.ask(laptop, "status")).digest;
  await expect.poll(async () => (await digest(ann)) === (await digest(ben))).toBe(true);
  const paragraphs = paragraphsOf(...(await savedDocument(office, ann)));
  const expected = paragraphs.flatMap(({ runs }) =>
    runs.filter((it) => it.emphases.includes("bold") && !it.note),
  );
  expect(expected.length).toBeGreaterThan(0);
  for (const page of pages) {
    const printed = () =>
      page.evaluate(
        () => (
          dispatchEvent(new Event("beforeprint")),
          document
            .getElementById("printed")!
            .innerHTML.replace(/^<div class="[^"]*unsettled.*?<\/div>/s, "")
        ),
      );
    await page.waitForTimeout(300);
    const before = await printed();
    await page.reload();
    await expect(truth(page)).toHaveText(/^Saved/);
    await expect.poll(printed).toBe(before);
  }
});

test("a removal excludes formatting, and restoring brings it back with the text", async ({
  office,
}) => {
  const [ann, ben, dee] = await office.found(fromMarkdown("Not **sold**"), {
    Ben: "editor",
    Dee: "editor",
  });
  const [bens, dees] = [await office.open(ben), await office.open(dee)];
  await ann.disconnect();
  await office.sync(dee, ben);
  await keys(
    dees,
    "Control+Home",
    "Control+Shift+ArrowRight",
    "Control+Shift+x",
    "Control+End",
    "Enter",
    "Control+b",
    "Control+Shift+9",
    "Control+i",
  );
  await dees.keyboard.type("Paid");
  await expectWords(bens, "s", "Not");
  await expectWords(bens, ".quoted em", "Paid");

  await office.ask(ann, "revoke", { who: dee.key });
  await office.sync(ben, ann);
  await expect(sheet(bens)).toHaveText("Not sold");
  await expect(sheet(bens).locator("s, em, .quoted")).toHaveCount(0);
  await office.ask(ben, "restore", {});
  await expectWords(bens, ".quoted em", "Paid");
  expect(await saved(office, ben)).toEqual([
    "<strike>Not</> <bold>sold</>",
    "quote: <italic>Paid</>",
  ]);
});

test("formatting that the peer never saw is saved after it returns, and after a reload", async ({
  office,
}) => {
  const [ann] = await office.found("Kept");
  const page = await office.open(ann);
  await ann.kill();
  await keys(page, "Shift+Home", "Control+b", "End", "Enter", "Control+b", "Control+Shift+8");
  await page.keyboard.type("safe");
  await page.goto("about:blank");
  await ann.up();
  await page.goto(`${ann.origin}/#/${office.dossier}/write`);
  await expect.poll(() => saved(office, ann)).toEqual(["<bold>Kept</>", "bullet 0: safe"]);
});

test("an input method composes in bold", async ({ office }) => {
  const [ann] = await office.found("start ");
  const page = await office.open(ann);
  const method = await inputMethod(page);
  await keys(page, "Control+b");
  for (const text of ["う", "うし", "うしお"]) await method.compose(text);
  await method.commit("潮");
  await expect.poll(() => saved(office, ann)).toEqual(["start <bold>潮</>"]);
});

test("a paste from the web keeps its formatting, and nothing that could run", async ({
  office,
}) => {
  const [ann] = await office.found("");
  const page = await office.open(ann);
  const html =
    '<style>@import "/stolen"</style><script>pwned=1</script><h2>Pier</h2><p><b>2*3</b> ' +
    '<a href="javascript:pwned=1">x</a><img src="/stolen" onerror="pwned=1"></p><ul><li>one</ul>';
  await transfer(page, "paste", { text: "Pier\n2*3 x\none", html });
  await expect
    .poll(() => saved(office, ann))
    .toEqual(["heading 2: Pier", "<bold>2*3</> x", "bullet 0: one"]);
  await expect(page.getByRole("status", { name: "Notices" })).toContainText("Left out: a picture");
  expect(await page.evaluate(() => "pwned" in window)).toBe(false);
});

test("a picture reaches a colleague and Word, and words link to its exhibit", async ({
  office,
}) => {
  const [ann, ben] = await office.found("The pier", { Ben: "editor" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  const bytes = [...(await anns.screenshot({ clip: { x: 0, y: 0, width: 300, height: 120 } }))];
  await transfer(anns, "paste", { file: { name: "pier.png", type: "image/png", bytes } });
  await expect(sheet(anns).locator(".picture img[alt=Picture]")).toBeVisible();
  await anns.keyboard.type("At low tide\nSee it");
  await keys(anns, "Shift+Home", "Control+k");
  await anns.getByLabel("Or an exhibit").selectOption("pier.png");
  await agree(anns, "Apply");
  await expectWords(bens, ".link", "See it");
  await expect(sheet(bens).locator(".picture img[alt=Picture]")).toHaveJSProperty(
    "naturalWidth",
    300,
  );
  expect(await office.text(ben)).toBe("The pier\nAt low tide\nSee it");

  await press(bens, "File");
  const buffer = await downloaded(bens, "Export for Word");
  await press(bens, "Import");
  await bens
    .getByLabel("Markdown or text files")
    .setInputFiles({ name: "back.docx", mimeType: "application/zip", buffer });
  await bens.getByLabel("Bring it into").selectOption("A new document");
  await agree(bens, "Import");
  await expect(bens.getByRole("heading", { name: "back" })).toBeVisible();
  await expect(sheet(bens).locator(".picture img[alt=Picture]")).toHaveJSProperty(
    "naturalWidth",
    300,
  );
  await visit(anns, "Open the exhibit");
  await expect(anns.locator("img.preview")).toBeVisible();
});

test("a restored version and a moved dossier keep their formatting", async ({ office }) => {
  const [ann] = await office.found(fromMarkdown("# Pier\n\n1. **Sold** twice\n2. 🌊 *Paid*"));
  const [{ id: document }] = await office.ask(ann, "documents");
  const [first, version] = [await saved(office, ann), (await office.ask(ann, "status")).operations];
  const page = await office.open(ann);
  await keys(page, "Shift+ArrowUp", "Delete", "Control+a", "Control+u", "Control+Shift+9");
  await expect.poll(async () => (await saved(office, ann))[0]).toBe("quote: <underline>Pier</>");
  await office.ask(ann, "versions", { restore: { document, version: String(version) } });
  expect(await saved(office, ann)).toEqual(first);
  await expectWords(page, "em", "Paid");

  await office.ask(ann, "move", {});
  office.dossier = (await office.ask(ann, "status")).moved.to;
  expect(await saved(office, ann)).toEqual(first);
});

test("words that a colleague only struck through are among what changed", async ({ office }) => {
  const [ann, ben] = await office.found("It was not sold", { Ben: "editor" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  const first = (await office.ask(ann, "status")).operations;
  await keys(bens, "Control+Shift+ArrowLeft", "Control+Shift+x");
  await expectWords(anns, "s", "sold");
  await visit(anns, "History");
  await press(anns, "Compare");
  await anns.getByRole("slider", { name: "From" }).fill(String(first));
  await expect(anns.getByRole("region", { name: "Changes" })).toHaveText(
    "soldnow struck through, by Ben",
  );
});

const BRIEF = `# Claim

The **pier** was *sold*[^1] to [Meridian](<https://example.org/>).

1. First
   1. Inner
2. Second

> Nobody  asked.

| Year | Price |
| --- | --- |
| 2019 |  |

[^1]: See the deed.
`;

test("cutting and pasting, Word and Markdown all keep a document as it is", async ({ office }) => {
  const [ann] = await office.found(fromMarkdown(BRIEF));
  const expected = await saved(office, ann);
  const page = await office.open(ann);
  await keys(page, "Control+a", "Control+x");
  await expect.poll(() => office.text(ann)).toBe("");
  await keys(page, "Control+v");
  await expect.poll(() => saved(office, ann)).toEqual(expected);

  await press(page, "File");
  expect(String(await downloaded(page, "Export as Markdown"))).toBe(
    toMarkdown(paragraphsOf(...(await savedDocument(office, ann)))),
  );
  await press(page, "File");
  const buffer = await downloaded(page, "Export for Word");
  for (const [name, bytes] of [
    ["cut.docx", buffer.subarray(0, 900)],
    ["back.docx", buffer],
  ] as const) {
    if (name === "cut.docx") await press(page, "Import");
    await page
      .getByLabel("Markdown or text files")
      .setInputFiles({ name, mimeType: "application/zip", buffer: bytes });
    if (name === "back.docx") await page.getByLabel("Bring it into").selectOption("A new document");
    await press(page, "Import");
    if (name === "cut.docx") await expect(page.getByRole("alert")).toContainText("It is damaged");
  }
  await expect(page.getByRole("heading", { name: "back" })).toBeVisible();
  expect(await saved(office, ann, "back")).toEqual(expected);
  expect(await office.ask(ann, "documents")).toHaveLength(2);
});

test("the link box refuses words that are no address", async ({ office }) => {
  const [ann] = await office.found("See ");
  const page = await office.open(ann);
  await page.keyboard.press("Control+k");
  const box = page.getByLabel("Address");
  for (const words of [
    "see exhibit",
    "exhibit",
    "4.2",
    "https://see exhibit",
    "ask ann@example.org",
  ]) {
    await box.fill(words);
    await box.press("Enter");
    await expect(page.getByRole("dialog"), words).toContainText("not the address");
  }
  await box.fill("example.org/a b");
  await box.press("Enter");
  await expect
    .poll(() => saved(office, ann))
    .toEqual(["See <https://example.org/a%20b>example.org/a b</>"]);
});
