// Figures under another heading, and words inside another paragraph: marking them, and settling that.

import { execFileSync } from "node:child_process";
import { expect, type Page } from "@playwright/test";
import type { RichText, Span } from "../src/format/formatting";
import { fromMarkdown } from "../src/import/markdown";
import type { Collision } from "../src/peer/types";
import { saved, savedDocument } from "./support/formatted";
import { type Laptop, TIDELINE } from "./support/laptop";
import { DOCUMENT, type Office, press, sheet, shown, test, truth, visit } from "./support/office";

function table(...rows: string[]): RichText {
  const text = rows.join("\n");
  return { text, spans: [{ attribute: "paragraph", from: 0, to: text.length + 1, value: "row" }] };
}

test("a row that does not fit its headings is marked until a way to fit it is chosen", async ({
  office,
}) => {
  const [ann] = await office.found(table("Party\tPaid", "Pilot\t900\t60", "70"));
  const page = await office.open(ann);
  await expect(page.locator(".collision")).toHaveCount(2);
  expect((await office.ask(ann, "status?review=true")).review.collisions).toBe(2);
  for (const [index, wording] of [/Pilot\s+│\s+60/, /read\s*│\s+70/].entries()) {
    // The first choice moves the second row, whose mark then has another id.
    await expect(page.locator(".collision")).toHaveCount(2 - index);
    await page.getByRole("group").filter({ hasText: wording }).getByRole("button").click();
  }
  await expect.poll(() => office.text(ann)).toBe("Party\tPaid\nPilot\t60\n\t70");
  await expect(page.locator(".collision")).toHaveCount(0);

  await office.insert(ann, 19, "\t5");
  await press(page, "Keep it as it reads");
  await expect.poll(() => office.text(ann)).toBe("Party\tPaid\t\nPilot\t60\t5\n\t70\t");
  expect((await office.ask(ann, "collisions")).total).toBe(0);
});

test("words that are added while a colleague begins a footnote stay out of it", async ({
  office,
}) => {
  const [ann, ben] = await office.found("", { Ben: "editor" });
  const page = await office.open(ann);
  // Insertions at one place are ordered by their ids, so each round could go either way.
  for (let round = 0; round < 6; round++) {
    const name = `Round ${round}.`;
    await office.ask(ann, "filing", { make: { name, text: "Sold. Read." } });
    await office.sync(ben, ann);
    await visit(page, name);
    await expect(sheet(page)).toHaveText("Sold. Read.");
    await sheet(page).focus();
    await Promise.all([ann.disconnect(), ben.disconnect()]);
    for (const key of ["Control+Home", ...Array(5).fill("ArrowRight"), "Control+Alt+f"])
      await page.keyboard.press(key);
    await page.keyboard.type("See.");
    await expect.poll(() => office.text(ann, name)).toContain("See.");
    await office.ask(ben, "edit", { document: name, at: 11, insert: " Unpaid." });
    await office.sync(ben, ann);
    expect(await saved(office, ann, name)).toEqual(["Sold.[1] Read. Unpaid.", "note #1: See."]);
    expect((await office.ask(ann, "collisions")).total).toBe(0);
  }
});

/** Has Ben add a sentence where Ann splits a footnote to go on in a new line, in new documents until it lands in that. */
async function strayIntoFootnote(office: Office, [ann, ben]: Laptop[], title: string) {
  // The order of two insertions at one place goes by their ids, so each round is a toss of a coin.
  for (let round = 0; ; round++) {
    const document = `${title} ${round}.`;
    const spans = [{ attribute: "paragraph", from: 0, to: 1, value: 0 }];
    const made = { name: document, text: "Sold. Read. ", formats: { values: ["note a"], spans } };
    await office.ask(ann, "filing", { make: made });
    await office.sync(ben, ann);
    await Promise.all([ann.disconnect(), ben.disconnect()]);
    await office.ask(ann, "edit", { document, at: 11, insert: "\nSee." });
    await office.ask(ann, "edit", { document, at: 16, delete: 1 });
    await office.ask(ben, "edit", { document, at: 11, insert: " Unpaid." });
    await office.sync(ben, ann);

    const { listed } = await office.ask(ann, "collisions");
    expect(listed).toHaveLength(Number((await office.text(ann, document)).endsWith("Unpaid.")));
    expect((await office.ask(ben, "collisions")).listed).toEqual(listed);
    if (listed.length) return { name: document, collision: listed[0].id };
  }
}

test("words that have landed in a footnote's new line can be moved back, or kept there", async ({
  office,
}) => {
  const [ann, ben] = await office.found("", { Ben: "editor" });
  const choices = [
    ["Moved", { wording: 0 }, "Sold. Read. Unpaid.\nSee."],
    ["Kept", {}, "Sold. Read.\nSee. Unpaid."],
  ] as const;
  for (const [title, how, result] of choices) {
    const { name, collision } = await strayIntoFootnote(office, [ann, ben], title);
    await office.ask(ann, "choose", { collision, ...how });
    const [text, formatting] = await savedDocument(office, ann, name);
    expect(text.toString()).toBe(result);
    const styles = [0, result.indexOf("See.")].map((it) => formatting.at("paragraph", it));
    expect(styles).toEqual(["note a", "note a"]);
    expect((await office.ask(ann, "collisions")).total).toBe(0);
  }
});

test("words that have landed there are still marked after a move", async ({ office }) => {
  const [ann, ben] = await office.found("", { Ben: "editor" });
  await strayIntoFootnote(office, [ann, ben], "Round");
  const foreseen = await office.ask(ann, "preview-move", {});
  office.dossier = (await office.ask(ann, "move", {})).dossier;
  const { listed } = await office.ask(ann, "collisions");
  expect(listed).toMatchObject([{ text: expect.stringContaining("Unpaid.") }]);
  expect(foreseen.collisions).toBe(1);
});

test("a footnote that a colleague knowingly adds to, or that is undone into being, is not marked", async ({
  office,
}) => {
  const [ann, ben] = await office.found(fromMarkdown("Sold.[^1]\n\n[^1]: See"), { Ben: "editor" });
  await office.insert(ben, 10, " this.");
  await office.sync(ben, ann);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 7, insert: "Do " });
  const page = await office.open(ann);
  for (const key of ["Control+Home", "End", "Delete", "Control+z", "End", "!"])
    await page.keyboard.press(key);
  await expect.poll(() => saved(office, ann)).toEqual(["Sold.[1]!", "note #1: Do See this."]);
  expect((await office.ask(ann, "collisions")).total).toBe(0);
});

test("a preview counts the rows that an exclusion would leave ragged", async ({ office }) => {
  const [ann, dee] = await office.found(table("Party\tPaid", "Pilot\t900", "Odd"), {
    Dee: "editor",
  });
  const [{ id: document }] = await office.ask(ann, "documents");
  for (const at of [16, 5]) await office.insert(dee, at, at === 5 ? "\tOwed" : "\t");
  await office.sync(ann, dee);
  await office.insert(ann, 26, "\nPort\t1\t2");
  const { op: since } = (await office.ask(ann, `stints/${dee.key}`)).at(-1);
  const { collisions } = await office.ask(ann, "preview", { revoke: { who: dee.key, since } });
  const misplaced = collisions.listed.filter((it: Collision) => it.misplacement);
  expect(misplaced).toMatchObject([{ document, text: "Port\t1\t2" }]);
});

/** Has someone put a column "Late" before "Owed", and delete the column "Paid". */
async function replaceColumn(office: Office, who: Laptop) {
  const edits = [
    [24, "", 3],
    [10, "", 5],
    [15, "\t", 0],
    [5, "\tLate", 0],
  ];
  for (const [at, insert, deleted] of edits)
    await office.ask(who, "edit", { document: DOCUMENT, at, insert, delete: deleted });
}

const DEBTS = table("Party\tOwed\tPaid", "Port\t100\t20");

test("a row that is added while a colleague adds one column and deletes another is marked", async ({
  office,
}) => {
  const [ann, ben] = await office.found(DEBTS, { Ben: "editor" });
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  await replaceColumn(office, ann);
  await office.insert(ben, 27, "\nPilot\t900\t60");
  await office.sync(ben, ann);
  await office.insert(ben, 38, "\nTug\t\t70");
  await office.sync(ben, ann);
  const text = "Party\tLate\tOwed\nPort\t\t100\nPilot\t900\t60\nTug\t\t70";
  expect(await office.text(ann)).toBe(text);
  const { listed } = await office.ask(ann, "collisions");
  expect(listed).toMatchObject([{ misplacement: "shifted_row", text: "Pilot\t900\t60" }]);
  expect((await office.ask(ben, "collisions")).listed).toEqual(listed);
  expect((await office.ask(ann, "preview-move", {})).collisions).toBe(1);

  await press(await office.open(ben), "Keep it as it reads");
  await expect.poll(async () => (await office.ask(ann, "collisions")).total).toBe(0);
  expect(await office.text(ann)).toBe(text);
});

test("so is a row that was made for columns which an exclusion has taken back", async ({
  office,
}) => {
  const [ann, dee] = await office.found(DEBTS, { Dee: "editor" });
  await replaceColumn(office, dee);
  await office.sync(ann, dee);
  await office.insert(ann, 25, "\nTug\t\t5\nPilot\t900\t60\nQuay\t\t7");
  expect((await office.ask(ann, "collisions")).total).toBe(0);
  const { op: since } = (await office.ask(ann, `stints/${dee.key}`)).at(-1);
  await office.ask(ann, "revoke", { who: dee.key, since });
  const { listed } = await office.ask(ann, "collisions");
  const shifted = listed.find((it: Collision) => it.text.startsWith("Pilot"));
  expect(shifted?.misplacement).toBe("shifted_row");
  await office.ask(ann, "choose", { collision: shifted.id });
  expect((await office.ask(ann, "collisions")).total).toBe(listed.length - 1);
});

test("so is a row that is added while a heading is retyped, but none that its typist had seen", async ({
  office,
}) => {
  const [ann, ben] = await office.found(DEBTS, { Ben: "editor" });
  await office.insert(ben, 27, "\nTug\t\t70");
  await office.sync(ben, ann);
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 6, delete: 4, insert: "Late" });
  await office.insert(ben, 35, "\nPilot\t900\t60");
  await office.sync(ben, ann);
  await office.insert(ann, 15, " up");
  await office.sync(ben, ann);
  const { listed } = await office.ask(ann, "collisions");
  expect(listed).toMatchObject([{ misplacement: "shifted_row", text: "Pilot\t900\t60" }]);
  expect((await office.ask(ben, "collisions")).listed).toEqual(listed);
  await office.ask(ben, "choose", { collision: listed[0].id });
  expect((await office.ask(ben, "collisions")).total).toBe(0);
});

test("so is a row that was made for a heading which an exclusion has taken back", async ({
  office,
}) => {
  const [ann, dee] = await office.found(DEBTS, { Dee: "editor" });
  await office.ask(dee, "edit", { document: DOCUMENT, at: 6, delete: 4, insert: "Late" });
  await office.sync(ann, dee);
  await office.insert(ann, 27, "\nPilot\t900\t60");
  const { op: since } = (await office.ask(ann, `stints/${dee.key}`)).at(-1);
  await office.ask(ann, "revoke", { who: dee.key, since });
  const { listed } = await office.ask(ann, "collisions");
  expect(listed).toMatchObject([{ misplacement: "shifted_row", text: "Pilot\t900\t60" }]);
});

test("a row that is added while words are only deleted from a heading is marked", async ({
  office,
}) => {
  const [ann, ben] = await office.found(table("Party\tNot paid", "Port\t1"), { Ben: "editor" });
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 6, delete: 4 });
  await office.insert(ben, 21, "\nPilot\t900");
  await office.sync(ben, ann);
  expect((await office.ask(ann, "collisions")).total, "the row is unmarked").toBe(1);
});

/** Keeps what a page types from its peer, until the function that this gives is called. */
async function holdSaves(page: Page): Promise<() => void> {
  let [passing, pass] = [Promise.resolve(), () => {}];
  await page.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage((message) => void passing.then(() => peer.send(message)));
  });
  await page.reload();
  await sheet(page).focus();
  passing = new Promise((resolve) => (pass = resolve));
  return pass;
}

test("a row that waits to be saved while its own author replaces a column is marked", async ({
  office,
}) => {
  const [ann] = await office.found(DEBTS);
  const page = await office.open(ann);
  const pass = await holdSaves(page);
  for (const key of ["Control+End", ..."Tab P Tab 9 Tab 6".split(" ")])
    await page.keyboard.press(key);
  await replaceColumn(office, ann);
  pass();
  await expect.poll(() => office.text(ann)).toContain("P\t9\t6");
  expect((await office.ask(ann, "collisions")).total, "the row is unmarked").toBe(1);
  const [{ id: collision, text }] = (await office.ask(ann, "collisions")).listed;
  expect(text).toBe("P\t9\t6");
  await office.ask(ann, "choose", { collision });
  expect((await office.ask(ann, "collisions")).total).toBe(0);
});

test("so is a row that was made after a deletion from a heading which is then excluded", async ({
  office,
}) => {
  const [ann, dee] = await office.found(table("Party\tNot paid", "Port\t1"), { Dee: "editor" });
  await office.ask(dee, "edit", { document: DOCUMENT, at: 6, delete: 4 });
  await office.sync(ann, dee);
  await office.insert(ann, 17, "\nPilot\t900");
  const { op: since } = (await office.ask(ann, `stints/${dee.key}`)).at(-1);
  await office.ask(ann, "revoke", { who: dee.key, since });
  const { listed } = await office.ask(ann, "collisions");
  expect(listed).toMatchObject([{ misplacement: "shifted_row", text: "Pilot\t900" }]);
  await office.ask(ann, "choose", { collision: listed[0].id });
  expect((await office.ask(ann, "collisions")).total).toBe(0);
});

test("so is a figure that is filled in while its own heading is reworded", async ({ office }) => {
  const debts = table("Party\tOwed\tPaid", "Port\t\t20", "Tug\t5\t", "Quay\t\t");
  const [ann, ben] = await office.found(debts, { Ben: "editor" });
  await office.insert(ben, 37, "7");
  await office.sync(ben, ann);
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 6, delete: 4, insert: "Late" });
  await office.insert(ben, 31, "60");
  await office.insert(ben, 21, "900");
  await office.sync(ben, ann);
  const { listed } = await office.ask(ann, "collisions");
  expect(listed).toMatchObject([{ misplacement: "shifted_row", text: "Port\t900\t20" }]);
  expect((await office.ask(ben, "collisions")).listed).toEqual(listed);
  await office.ask(ben, "choose", { collision: listed[0].id });
  expect((await office.ask(ben, "collisions")).total).toBe(0);
});

test("no row is marked because a colleague deletes the row after the headings", async ({
  office,
}) => {
  const [ann, ben] = await office.found(
    table("Old\t\t", "Party\tOwed\tPaid", "Port\t1\t2", "Tug\t3\t4"),
    { Ben: "editor" },
  );
  await office.ask(ann, "edit", { document: DOCUMENT, at: 0, delete: 6 });
  await office.sync(ben, ann);
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 15, delete: 9 });
  await office.insert(ben, 32, "\nPilot\t900\t60");
  await office.sync(ben, ann);
  expect((await office.ask(ann, "collisions")).total).toBe(0);
});

test("a shifted row whose last cell is empty is counted, and still marked after a move", async ({
  office,
}) => {
  const [ann, ben] = await office.found(DEBTS, { Ben: "editor" });
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 6, delete: 4, insert: "Late" });
  await office.insert(ben, 27, "\nPilot\t900\t\n");
  await office.sync(ben, ann);
  expect((await office.ask(ann, "status?review=true")).review.collisions).toBe(1);
  office.dossier = (await office.ask(ann, "move", {})).dossier;
  const { listed } = await office.ask(ann, "collisions");
  expect(listed).toMatchObject([{ text: expect.stringContaining("900") }]);
});

test("a figure that waits to be saved is marked however far below its headings it is", async ({
  office,
}) => {
  const rows = Array.from({ length: 200 }, (_, row) => `${"Port ".repeat(80)}\t${row}`);
  const [ann] = await office.found(table("Party\tOwed", ...rows, "Pilot\t"));
  const page = await office.open(ann);
  const pass = await holdSaves(page);
  for (const key of ["Control+End", "9"]) await page.keyboard.press(key);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 6, delete: 4, insert: "Paid" });
  pass();
  await expect.poll(() => office.text(ann)).toContain("Pilot\t9");
  expect((await office.ask(ann, "collisions")).listed).toMatchObject([{ text: "Pilot\t9" }]);
});

/** Some lines, of which those with a tab are rows. */
function withTables(text: string): RichText {
  const spans = Array.from(text.matchAll(/^.*\t/gm), ({ index }): Span => {
    return { attribute: "paragraph", from: index, to: index + 1, value: "row" };
  });
  return { text, spans };
}

/** Texts, and the edit of each that takes the last row's headings away. */
const LOSSES_OF_HEADINGS = {
  "at the top": ["Party\tOwed\nParty\tPaid\nPilot\t", { at: 0, delete: 11 }],
  "with the line's end before them": [
    "Debts\nParty\tOwed\nParty\tPaid\nPilot\t",
    { at: 5, delete: 11 },
  ],
  "between two tables": [
    "Party\tPaid\nPort\t1\nDebts\nParty\tOwed\nPilot\t",
    { at: 17, delete: 17 },
  ],
  "for others": ["Party\tOwed\nPort\t1\nPilot\t", { at: 0, delete: 10, insert: "Party\tPaid" }],
} as const;

for (const [how, [text, edit]] of Object.entries(LOSSES_OF_HEADINGS)) {
  test(`a waiting figure is marked if another window deletes its headings ${how}`, async ({
    office,
  }) => {
    const [ann] = await office.found(withTables(text));
    const page = await office.open(ann);
    const pass = await holdSaves(page);
    for (const key of ["Control+End", "9"]) await page.keyboard.press(key);
    await office.ask(ann, "edit", { document: DOCUMENT, ...edit });
    pass();
    await expect.poll(() => office.text(ann)).toContain("Pilot\t9");
    expect((await office.ask(ann, "collisions")).listed).toContainEqual(
      expect.objectContaining({ text: "Pilot\t9" }),
    );
  });

  test(`a figure is marked if a colleague deletes its headings ${how}`, async ({ office }) => {
    const [ann, ben] = await office.found(withTables(text), { Ben: "editor" });
    await Promise.all([ann.disconnect(), ben.disconnect()]);
    await office.ask(ann, "edit", { document: DOCUMENT, ...edit });
    await office.insert(ben, text.length, "9");
    await office.sync(ben, ann);
    const { listed } = await office.ask(ann, "collisions");
    expect(listed).toMatchObject([{ misplacement: "shifted_row", text: "Pilot\t9" }]);
    expect((await office.ask(ben, "collisions")).listed).toEqual(listed);
    await office.ask(ben, "choose", { collision: listed[0].id });
    await office.insert(ben, (await office.text(ben)).length, "0\nTug\t7");
    expect((await office.ask(ben, "collisions")).total).toBe(0);
  });
}

test("a figure is marked in any column if a colleague types over all the headings", async ({
  office,
}) => {
  const [ann, ben] = await office.found(table("Party\tOwed\tPaid", "Port\t\t", "Tug\t\t", "\t\t"), {
    Ben: "editor",
  });
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  await office.ask(ann, "edit", { document: DOCUMENT, at: 0, delete: 15, insert: "Who\tA\tB" });
  for (const at of [29, 28, 21]) await office.insert(ben, at, "9");
  await office.sync(ben, ann);
  expect((await office.ask(ann, "collisions")).total).toBe(3);
});

test("two people who each delete a clause with its ending number no other line", async ({
  office,
}) => {
  const laptops = await office.found(fromMarkdown("1. Rent\n2. Term\n3. Pets\n\nSigned"), {
    Ben: "editor",
  });
  const [ann, ben] = laptops;
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  for (const [index, laptop] of laptops.entries()) {
    const page = await office.open(laptop);
    const down = Array(index + 1).fill("ArrowDown");
    for (const key of ["Control+Home", ...down, "Shift+End", "Shift+ArrowRight", "Backspace"])
      await page.keyboard.press(key);
    await expect.poll(() => saved(office, laptop)).toHaveLength(3);
  }
  await office.sync(ben, ann);
  expect(await saved(office, ann)).toEqual(["number 0 #1: Rent", "Signed"]);
});

/** What Ann types at the end, which then waits, the command that she gives, and what is marked. */
const OWN_CROSSINGS = {
  "is marked": [["Control+Shift+ArrowLeft", ..."500"], { at: 16, delete: 3, insert: "900" }, 1],
  "is marked if it only deletes": [["Backspace"], { at: 11, insert: " not" }, 1],
  "is not marked if that was to another sentence": [[..."00"], { at: 0, insert: "Not " }, 0],
} as const;

for (const [how, [keys, edit, total]] of Object.entries(OWN_CROSSINGS))
  test(`typing that waits behind its author's own change ${how}`, async ({ office }) => {
    const [ann] = await office.found("Signed. Pay you 400");
    const page = await office.open(ann);
    const pass = await holdSaves(page);
    for (const key of ["Control+End", ...keys]) await page.keyboard.press(key);
    await office.ask(ann, "edit", { document: DOCUMENT, ...edit });
    pass();
    await expect.poll(async () => (await office.text(ann)) === (await shown(page))).toBe(true);
    const { listed } = await office.ask(ann, "collisions");
    expect(listed).toHaveLength(total);
    for (const { id } of listed) await office.ask(ann, "choose", { collision: id });
    expect((await office.ask(ann, "collisions")).total).toBe(0);
  });

test("so is typing that waited for a peer which was down, but none for the crash alone", async ({
  office,
}) => {
  const [ann] = await office.found("Pay ");
  const page = await office.open(ann);
  const typing = page.keyboard.type("400400400400");
  await expect.poll(() => office.text(ann)).toContain("4");
  await ann.kill();
  await typing;
  await page.keyboard.type("1");
  await ann.up();
  await expect.poll(() => office.text(ann)).toBe("Pay 4004004004001");
  expect((await office.ask(ann, "collisions")).total).toBe(0);

  await ann.kill();
  await page.keyboard.type("5");
  const edit = ["edit", office.dossier, DOCUMENT, "--at", "3", "--insert", " not"];
  execFileSync(TIDELINE, ["--home", ann.home, ...edit]);
  await ann.up();
  await expect.poll(() => office.text(ann)).toBe("Pay not 40040040040015");
  expect((await office.ask(ann, "collisions")).total).toBe(1);
});

test("so is typing that is still waiting at a crash, after its author's change was shown", async ({
  office,
}) => {
  const [ann] = await office.found("Pay 400");
  const page = await office.open(ann);
  const pass = await holdSaves(page);
  for (const key of ["Control+End", "5"]) await page.keyboard.press(key);
  await office.insert(ann, 3, " not");
  await expect.poll(() => shown(page)).toBe("Pay not 4005");
  await ann.kill();
  pass();
  await ann.up();
  await expect.poll(() => office.text(ann)).toBe("Pay not 4005");
  expect((await office.ask(ann, "collisions")).total, "the sentence is unmarked").toBe(1);
});

for (const [at, total] of [
  [11, 1],
  [0, 0],
])
  test(`typing that outlives a crash and a reload has ${total} marks for a change at ${at}`, async ({
    office,
  }) => {
    const [ann] = await office.found("Signed. Pay 40");
    const page = await office.open(ann);
    let isHeld = false;
    await page.routeWebSocket(/\/live\//, (socket) => {
      const peer = socket.connectToServer();
      socket.onMessage((message) => isHeld || peer.send(message));
    });
    await page.reload();
    await sheet(page).focus();
    // The queue has a stretch of the log, which the command would seem to be part of.
    for (const key of ["Control+End", "0"]) await page.keyboard.press(key);
    await expect(truth(page)).toHaveText(/^Saved/);
    await expect.poll(() => office.text(ann)).toBe("Signed. Pay 400");
    isHeld = true;
    await page.keyboard.press("5");
    await office.insert(ann, at, " not ");
    await expect.poll(() => shown(page)).toContain("not");
    await ann.kill();
    const address = page.url();
    await page.goto("about:blank");
    isHeld = false;
    await ann.up();
    await page.goto(address);
    await expect.poll(() => office.text(ann)).toMatch(/4005$/);
    expect((await office.ask(ann, "collisions")).total).toBe(total);
  });

test("so is typing that waits through a second crash, after a change between the two", async ({
  office,
}) => {
  const [ann] = await office.found("Pay 40");
  const page = await office.open(ann);
  let isHeld = false;
  await page.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage((it) => (isHeld && JSON.parse(String(it)).type !== "open") || peer.send(it));
  });
  await page.reload();
  await sheet(page).focus();
  for (const key of ["Control+End", "0"]) await page.keyboard.press(key);
  await expect.poll(() => office.text(ann)).toBe("Pay 400");
  await ann.kill();
  isHeld = true;
  await page.keyboard.press("5");
  const edit = ["edit", office.dossier, DOCUMENT, "--at", "3", "--insert", " not"];
  execFileSync(TIDELINE, ["--home", ann.home, ...edit]);
  await ann.up();
  await expect.poll(() => shown(page)).toBe("Pay not 4005");
  await ann.kill();
  isHeld = false;
  await ann.up();
  await expect.poll(() => office.text(ann)).toBe("Pay not 4005");
  expect((await office.ask(ann, "collisions")).total).toBe(1);
});

test("two imports that each drop a clause number no other line", async ({ office }) => {
  const lease = fromMarkdown("1. Rent is due.\n2. Ann repairs.\n3. No pets.\n\nSigned today.");
  const laptops = await office.found(lease, { Ben: "editor" });
  const [ann, ben] = laptops;
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  for (const [index, clause] of ["Ann repairs.\n", "No pets.\n"].entries())
    await office.ask(laptops[index], "import", {
      documents: { [DOCUMENT]: lease.text.replace(clause, "") },
    });
  await office.sync(ben, ann);
  expect(await saved(office, ann)).toEqual(["number 0 #1: Rent is due.", "Signed today."]);
});

test("what a window leaves unsaved when it is closed is saved by another", async ({ office }) => {
  const [ann] = await office.found("Pay 400");
  const page = await office.open(ann);
  const other = await page.context().newPage();
  await other.goto(page.url());
  await holdSaves(other);
  for (const key of ["Control+End", "5"]) await other.keyboard.press(key);
  await expect(truth(page)).toContainText("another window");
  await other.close();
  await expect.poll(() => office.text(ann)).toBe("Pay 4005");
  await expect(truth(page)).toHaveText(/^Saved/);
});

test("so is what it typed before the other was opened", async ({ office }) => {
  const [ann] = await office.found("Pay 400");
  const first = await office.open(ann);
  await holdSaves(first);
  for (const key of ["Control+End", "5"]) await first.keyboard.press(key);
  await expect(truth(first)).toContainText("1 edit not saved, but kept");
  const page = await first.context().newPage();
  await page.goto(first.url());
  await expect(truth(page)).toContainText("another window");
  // A window that opens asks briefly for the other's lock. This timer runs out after that one has.
  await page.evaluate(() => new Promise((done) => (AbortSignal.timeout(1000).onabort = done)));
  await first.close();
  await expect.poll(() => office.text(ann)).toBe("Pay 4005");
});

test("words that outlive their footnote can be given it back, deleted, or kept where they are", async ({
  office,
}) => {
  const choices = [
    [{ wording: 0 }, ["Sold.[1]", "note #1: Deed.", "note: He is the clerk."]],
    [{ wording: 1 }, ["Sold.[1]", "note #1: Deed."]],
    [{}, ["Sold.[1]", "note #1: Deed. He is the clerk."]],
  ] as const;
  const report = fromMarkdown("Sold.[^1] Known.[^2]\n\n[^1]: Deed.\n\n[^2]: A source.");
  const { text, spans } = report;
  const [ann, ben] = await office.found({ text, spans }, { Ben: "editor" });
  const copies = choices.map((_, index) => `Copy ${index}`);
  const { formats } = await office.ask(
    ann,
    `history/${(await office.ask(ann, "documents"))[0].id}/1000000000`,
  );
  for (const name of copies) await office.ask(ann, "filing", { make: { name, text, formats } });
  await office.sync(ben, ann);
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  for (const document of copies) {
    await office.ask(ben, "edit", { document, at: text.length, insert: " He is the clerk." });
    for (const gone of ["\nA source.", " Known.†"])
      await office.ask(ann, "edit", { document, at: text.indexOf(gone), delete: gone.length });
  }
  await office.sync(ben, ann);

  const { listed } = await office.ask(ann, "collisions");
  const mark = { misplacement: "orphaned_text", text: "Deed. He is the clerk." };
  expect(listed).toMatchObject([mark, mark, mark]);
  expect((await office.ask(ben, "collisions")).listed).toEqual(listed);
  const page = await office.open(ann);
  await visit(page, copies[0]);
  await expect(page.locator(".collision")).toContainText("while someone deleted it");
  for (const [index, [how, result]] of choices.entries()) {
    await office.ask(ann, "choose", { collision: listed[index].id, ...how });
    expect(await saved(office, ann, listed[index].document_name)).toEqual(result);
  }
  await office.sync(ben, ann);
  expect((await office.ask(ben, "collisions")).total).toBe(0);
});

for (const [how, choice] of Object.entries({ keep: {}, rehouse: { wording: 0 } }))
  test(`two people who both ${how} orphaned words read them once`, async ({ office }) => {
    const { text, spans } = fromMarkdown("Terms.\n\n1. Pay rent.\n2. Mend it.\n3. Keep no pets.");
    const [ann, ben] = await office.found({ text, spans }, { Ben: "editor" });
    const [gone, added] = ["\nMend it.", "He pays for it."];
    const [document, at] = [DOCUMENT, text.indexOf(gone)];
    await Promise.all([ann.disconnect(), ben.disconnect()]);
    await office.ask(ben, "edit", { document, at: at + gone.length, insert: ` ${added}` });
    await office.ask(ann, "edit", { document, at, delete: gone.length });
    await office.sync(ben, ann);
    await Promise.all([ann.disconnect(), ben.disconnect()]);
    for (const laptop of [ann, ben]) {
      const { listed } = await office.ask(laptop, "collisions");
      expect(listed).toMatchObject([{ misplacement: "orphaned_text" }]);
      await office.ask(laptop, "choose", { collision: listed[0].id, ...choice });
    }
    await office.sync(ben, ann);
    const copies = (await office.text(ann)).split(added).length - 1;
    expect(copies, "the words are lost").toBeGreaterThan(0);
    expect(copies, "the words come twice").toBe(1);
  });
