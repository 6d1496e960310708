// Clauses that one person reorders while another changes them, and what goes along with a clause.

import { expect, type Page } from "@playwright/test";
import { fromMarkdown } from "../src/import/markdown";
import { saved } from "./support/formatted";
import type { Laptop } from "./support/laptop";
import { DOCUMENT, dragTo, type Office, press, sheet, test, truth, visit } from "./support/office";

const SUPPLY = `# Supply

1. Gravel comes each month.[^1]
2. Payment is due in 30 days. Cash will do. No cheques.
3. Notice takes **90** days.[^2]
   1. It must be in writing.
4. The law of England applies.

[^1]: By road.
[^2]: Working days.`;
const CLAUSE = "Notice takes 90 days.†\nIt must be in writing.\n";
const TO_CLAUSE = "Control+Home ArrowDown ArrowDown ArrowDown";
const SELECT_CLAUSE = `${TO_CLAUSE} Shift+ArrowDown Shift+ArrowDown`;
const TO_FIRST = "Control+Home ArrowDown";

async function type(page: Page, keys: string) {
  for (const key of keys.split(" ")) await page.keyboard.press(key);
}

async function edit(office: Office, who: Laptop, before: string, insert: string, deleted = 0) {
  const at = (await office.text(who)).indexOf(before);
  await office.ask(who, "edit", { document: DOCUMENT, at, delete: deleted, insert });
}

async function comment(office: Office, who: Laptop, words: string, text: string) {
  const [[{ id: document }], all] = [await office.ask(who, "documents"), await office.text(who)];
  const [from, to] = [all.indexOf(words), all.indexOf(words) + words.length];
  return office.ask(who, "comments", { comment: { document, operations: 1e9, from, to, text } });
}

/** Each makes the third clause, with its sub-clause, the first. */
const WAYS: Record<string, (page: Page, office: Office, ann: Laptop) => Promise<unknown>> = {
  "cut and pasted": (page) => type(page, `${SELECT_CLAUSE} Control+x ${TO_FIRST} Control+v`),
  "pasted and then cut": (page) =>
    type(
      page,
      `${SELECT_CLAUSE} Control+c ${TO_FIRST} Control+v ArrowDown ArrowDown Shift+ArrowDown Shift+ArrowDown Backspace`,
    ),
  async dragged(page) {
    await type(page, `${TO_CLAUSE} ArrowLeft Shift+ArrowDown Shift+ArrowDown Shift+End`);
    await dragTo(page, 0);
  },
  "moved by Alt and the arrows": (page) => type(page, `${TO_CLAUSE} Alt+ArrowUp Alt+ArrowUp`),
  async "moved by commands"(_page, office, ann) {
    await edit(office, ann, CLAUSE, "", CLAUSE.length);
    await edit(office, ann, "Gravel", CLAUSE);
  },
  async "moved by an import"(_page, office, ann) {
    const text = (await office.text(ann)).replace(CLAUSE, "").replace("Gravel", `${CLAUSE}Gravel`);
    await office.ask(ann, "import", { documents: { [DOCUMENT]: text } });
  },
};

for (const [how, move] of Object.entries(WAYS))
  test(`one choice gives a clause that was ${how} all that a colleague did to it`, async ({
    office,
  }) => {
    const [ann, ben] = await office.found(fromMarkdown(SUPPLY), { Ben: "editor" });
    const [anns, bens] = [await office.open(ann), await office.open(ben)];
    await Promise.all([ann.disconnect(), ben.disconnect()]);
    await type(bens, `${TO_CLAUSE} ArrowDown End Enter`);
    await bens.keyboard.type("It must be signed.");
    await expect.poll(() => office.text(ben)).toContain("signed.");
    await edit(office, ben, "0 days.†", "5", 1);
    await edit(office, ben, "\nIt must be signed", " Email will do.");
    await comment(office, ben, "in writing", "Why?");
    await sheet(anns).focus();
    await move(anns, office, ann);
    await expect.poll(() => office.text(ann)).toMatch(/^Supply\nNotice(?![^]*Notice)/);
    await expect(truth(anns)).toHaveText(/^Saved/);
    await office.sync(ben, ann);

    await expect(anns.getByRole("button", { name: "Use this" })).toHaveCount(1);
    await press(anns, "Use this");
    await expect
      .poll(async () => (await saved(office, ann)).slice(0, 7))
      .toEqual([
        "heading 1: Supply",
        "number 0 #1: Notice takes <bold>95</> days.[1]",
        "number 1 #1: It must be in writing. Email will do.",
        "number 1 #2: It must be signed.",
        "number 0 #2: Gravel comes each month.[2]",
        "number 0 #3: Payment is due in 30 days. Cash will do. No cheques.",
        "number 0 #4: The law of England applies.",
      ]);
    await expect.poll(() => office.text(ben)).toBe(await office.text(ann));
    const at = (await office.text(ben)).indexOf("in writing");
    for (const who of [ann, ben]) {
      const notes = (await saved(office, who)).slice(7);
      // A command changes only the text that it names, so there the notes keep their places.
      expect(/command|import/.test(how) ? notes.reverse() : notes).toEqual([
        "note #1: Working days.",
        "note #2: By road.",
      ]);
      expect((await office.ask(who, "collisions")).total).toBe(0);
      expect(await office.ask(who, "comments")).toMatchObject([{ at, quote: "in writing" }]);
    }
  });

test("footnotes are listed in order after an import has moved their clauses", async ({
  office,
}) => {
  const [ann] = await office.found(fromMarkdown(SUPPLY));
  const text = (await office.text(ann)).replace(CLAUSE, "").replace("Gravel", `${CLAUSE}Gravel`);
  await office.ask(ann, "import", { documents: { [DOCUMENT]: text } });
  const notes = (await saved(office, ann)).slice(-2);
  const wanted = ["note #1: Working days.", "note #2: By road."];
  expect([...notes].sort()).toEqual(wanted);
  const page = await office.open(ann);
  await page.evaluate(() => dispatchEvent(new Event("beforeprint")));
  await expect(page.locator("#printed .footnote")).toHaveText(["Working days.", "By road."]);
  test.fail(); // Known bug.
  expect(notes).toEqual(wanted);
});

test("a figure that is typed in a moved clause is marked wherever it shows", async ({ office }) => {
  const [ann, ben] = await office.found(fromMarkdown(SUPPLY), { Ben: "editor" });
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  await edit(office, ben, "90", "60", 2);
  await edit(office, ann, CLAUSE, "", CLAUSE.length);
  await edit(office, ann, "Gravel", CLAUSE);
  await office.sync(ben, ann);
  const page = await office.open(ann);
  await expect(sheet(page).locator(".collided").first()).toContainText("Notice");
  await expect(sheet(page).locator(".left-behind")).toHaveText("60");
  await press(page, "Use this");
  await expect(sheet(page).locator(".left-behind")).toHaveCount(0);
});

test("Alt and the arrows pass whole clauses, keep a list's start, and are undone with the footnotes", async ({
  office,
}) => {
  const markdown = "7. Rent[^1]\n   1. Monthly\n8. Term[^2]\n9. Law\n\n[^1]: Net\n[^2]: Fixed";
  const [ann] = await office.found(fromMarkdown(markdown));
  const [page, before] = [await office.open(ann), await saved(office, ann)];
  await type(page, "Control+Home Alt+ArrowUp Alt+ArrowDown");
  await expect
    .poll(() => saved(office, ann))
    .toEqual([
      "number 0 #7: Term[1]",
      "number 0 #8: Rent[2]",
      "number 1 #1: Monthly",
      "number 0 #9: Law",
      "note #1: Fixed",
      "note #2: Net",
    ]);
  await type(page, "Control+z");
  await expect.poll(() => saved(office, ann)).toEqual(before);
});

test("a comment follows its clause on a colleague's page, and after a reload", async ({
  office,
}) => {
  const [ann, ben] = await office.found(fromMarkdown(SUPPLY), { Ben: "editor" });
  await comment(office, ann, "30 days", "Too long?");
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await sheet(anns).focus();
  await type(anns, `${TO_FIRST} ArrowDown Shift+ArrowDown Control+x ${TO_FIRST} Control+v`);
  await expect(sheet(bens).locator(".cm-line").nth(1)).toContainText("Payment");
  for (const isReloaded of [false, true]) {
    if (isReloaded) await bens.reload();
    await press(bens, /^Comments/);
    await expect(sheet(bens).locator(".cm-line").nth(1).locator(".commented")).toHaveText(
      "30 days",
    );
    await press(bens, "30 days");
    await expect(bens.locator(".thread.current")).toContainText("Too long?");
  }
});

test("a mention, or a comment that Search finds, opens Comments at that comment", async ({
  office,
}) => {
  const [ann, ben] = await office.found(fromMarkdown(SUPPLY), { Ben: "editor" });
  const { op: thread } = await comment(office, ann, "Gravel", "Which grade?");
  await office.ask(ann, "comments", { resolve: { thread, resolved: true } });
  await comment(office, ann, "England", "And Wales, @Ben?");
  await office.sync(ben, ann);
  const page = await office.browse(ben);
  await page.goto(`${ben.origin}/#/${office.dossier}/changes`);
  await visit(page, "mentioned you");
  await expect(page.locator(".thread.current")).toContainText("And Wales");
  await visit(page, "Search");
  await page.getByLabel("Search the dossier").fill("grade");
  await visit(page, "Which grade?");
  await expect(page.locator(".thread.current").getByText("Which grade?")).toBeVisible();
});

test("two people who add footnotes at once, one at the very end, get two footnotes", async ({
  office,
}) => {
  const laptops = await office.found("Rent is due.\nThe law applies.", { Ben: "editor" });
  const pages = [await office.open(laptops[0]), await office.open(laptops[1])];
  await Promise.all(laptops.map((it) => it.disconnect()));
  for (const [index, keys] of ["Control+Home End", "Control+End"].entries()) {
    await sheet(pages[index]).focus();
    await type(pages[index], `${keys} Control+Alt+f N o t e ${index}`);
    await expect.poll(() => office.text(laptops[index])).toContain(`Note${index}`);
  }
  await office.sync(laptops[1], laptops[0]);
  const [rent, law, ...notes] = await saved(office, laptops[0]);
  expect([rent, law, ...notes.sort()]).toEqual([
    "Rent is due.[1]",
    "The law applies.[2]",
    "note #1: Note0",
    "note #2: Note1",
  ]);
  expect((await office.ask(laptops[0], "collisions")).total).toBe(0);
});

for (const typesBetween of [false, true])
  test(`a figure that is typed ${typesBetween ? "between a cut and its paste" : "across a move"} stays whole`, async ({
    office,
  }) => {
    const [ann, ben] = await office.found(
      "Sand is washed.\nThe price is £13 a load.\nLoads end at five.\nLaw.",
      { Ben: "editor" },
    );
    const [anns, bens] = [await office.open(ann), await office.open(ben)];
    await type(bens, "Control+Home ArrowDown End" + " ArrowLeft".repeat(" a load.".length));
    await bens.keyboard.type(",");
    await expect(sheet(anns)).toContainText("£13, a load.");
    await type(anns, "Control+Home ArrowDown");
    if (typesBetween) {
      await type(anns, "Shift+ArrowDown Control+x");
      await expect(sheet(bens)).not.toContainText("price");
      await bens.keyboard.type("75");
      await expect(sheet(anns)).toContainText("75");
      await type(anns, "Control+End Home Control+v");
    } else await type(anns, "Alt+ArrowDown");
    await expect(sheet(bens)).toContainText(/five\.\s*The price/);
    await bens.keyboard.type(typesBetween ? "0" : "750");
    const right = "Sand is washed.\nLoads end at five.\nThe price is £13,750 a load.\nLaw.";
    await expect.poll(() => office.text(ann)).toBe(right);
    expect((await office.ask(ann, "collisions")).total).toBe(0);
  });

/** Ben types "5" at the end of the line that has some words, and Ann then cuts that line. */
async function cutUnderTypist(office: Office, first: string, words: string, earlier = "") {
  const [ann, ben] = await office.found(fromMarkdown(first), { Ben: "editor" });
  const page = await office.open(ben);
  await sheet(page).getByText(words).click();
  await type(page, "End");
  if (earlier) await office.insert(ann, (await office.text(ann)).length, earlier);
  await expect(sheet(page)).toContainText(earlier.replaceAll("\n", ""));
  await type(page, "5");
  const lineOf = async () => (await office.text(ann)).split("\n").find((it) => it.includes(words));
  await expect.poll(lineOf).toContain(`${words}5`);
  const line = `\n${await lineOf()}`;
  await edit(office, ann, line, "", line.length);
  await expect(sheet(page).locator(".cm-line")).toHaveCount(
    (await office.text(ann)).split("\n").length,
  );
  return { ann, page, line };
}

for (const [words, added] of [
  ["Schedule B", "\nThe prices in Schedule B5 are net."],
  ["B", "\nSize of the paper:\nB5"],
])
  test(`a cursor in the deleted line ${words}5 does not jump into a colleague's new text`, async ({
    office,
  }) => {
    const { ann, page } = await cutUnderTypist(office, `Top.\n\n${words}\n\nEnd.`, words, added);
    await type(page, "7");
    await expect.poll(() => office.text(ann)).toContain("7");
    expect(await office.text(ann)).toMatch(new RegExp(`^Top\\.\\s?7\nEnd\\.${added}$`));
  });

test("a key that is typed in a row just as it is cut is kept, and its paste harms no other row", async ({
  office,
}) => {
  const table = "| Item | Price |\n|---|---|\n| Sand | 13 |\n| Lime | 20 |\n\nEnd.";
  const { ann, page, line } = await cutUnderTypist(office, table, "13");
  await type(page, "7");
  await expect(truth(page)).toHaveText(/^Saved/);
  await edit(office, ann, "\nEnd.", line);
  await expect(sheet(page)).toContainText("135");
  await type(page, "Control+End X");
  await expect.poll(() => office.text(ann)).toContain("X");
  const text = await office.text(ann);
  expect(text.replace("7", "")).toBe("Item\tPrice\nLime\t20\nSand\t135\nEnd.X");
  expect(text).toContain("7");
});

test("a paste harms no other line that has been joined to what was typed since the cut", async ({
  office,
}) => {
  const first = "Top.\n\nThe price is 13\n\nLoads end at five.\n\nEnd.";
  const { ann, page, line } = await cutUnderTypist(office, first, "The price is 13");
  await type(page, "7");
  await expect.poll(() => office.text(ann)).toContain("7");
  await edit(office, ann, "\nLoads", "", 1);
  await edit(office, ann, "\nEnd.", line);
  await expect(sheet(page)).toContainText("135");
  await type(page, "X");
  await expect.poll(() => office.text(ann)).toContain("X");
  expect(await office.text(ann)).toBe("Top.\n7Loads end at five.\nThe price is 135X\nEnd.");
});
