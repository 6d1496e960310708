// Unsaved typing whose text has changed under it is saved in its own sentence, or shown as unsaved.

import { cpSync, rmSync } from "node:fs";
import { expect, type Page } from "@playwright/test";
import { ChangeSet } from "@codemirror/state";
import { Formatting } from "../src/format/formatting";
import { editOf, passagesOf, relocate } from "../src/text/passages";
import { textOf } from "../src/text/units";
import { saved } from "./support/formatted";
import { DOCUMENT, press, sheet, shown, test, truth } from "./support/office";

const banner = (page: Page) => page.getByRole("region", { name: "Typing that is not saved" });

test("typing is placed only where its whole sentence is, and only if that is there once", () => {
  const place = (old: string, from: number, to: number, insert: string, now: string) => {
    const changes = ChangeSet.of({ from, to, insert }, old.length);
    const [passage] = passagesOf(textOf(old), changes, Formatting.plain(changes.newLength));
    const found = relocate(passage, now);
    return found && editOf([found], now.length)[0].apply(textOf(now)).toString();
  };
  const old = "New. Pay 400 now. End.";
  expect(place(old, 9, 12, "950", "Pay 400 now.\nMore.")).toBe("Pay 950 now.\nMore.");
  expect(place(old, 9, 12, "950", "Do not Pay 400 now. End.")).toBeUndefined();
  expect(place(old, 9, 12, "950", "Pay 400 now. Pay 400 now.")).toBeUndefined();
  expect(place("Pay 40", 6, 6, "5", "Pay 400")).toBeUndefined();
  expect(place("A\n\nB", 2, 2, "5", "Z\nA\n\nC")).toBe("Z\nA\n5\nC");
  expect(place("A\n\nB", 2, 2, "5", "A\n7\nB")).toBeUndefined();
  expect(place("", 0, 0, "5", "7")).toBeUndefined();
  // The clause that was typed in has gone, and another has the same words.
  expect(place("Pay 400.\nPay 400.", 13, 16, "950", "Pay 400.")).toBeUndefined();
  // It was copied from a clause that has been changed since, and only that clause is in the backup.
  expect(
    place("Ann pays 500 now.\nAnn pays 400 now.", 27, 30, "950", "Ann pays 400 now."),
  ).toBeUndefined();
  expect(
    place("Ben pays 400 now.\nAnn pays 400 now.", 27, 30, "950", "Ann pays 400 now."),
  ).toBeUndefined();
  // The paste was saved, though the page never heard so.
  expect(place("Sold.", 5, 5, " Pay 400. Soon", "Sold. Pay 400.")).toBeUndefined();
  expect(place("Sold.", 0, 0, "Pay 400. ", "Pay 400. Sold.")).toBeUndefined();
});

for (const isClosed of [false, true]) {
  test(`over a restored home, a window that was ${isClosed ? "closed" : "open"} saves what fits and shows the rest`, async ({
    office,
  }) => {
    const [ann] = await office.found("We owe 40\nThe end.");
    const page = await office.open(ann);
    const address = page.url();
    await ann.kill();
    cpSync(ann.home, `${ann.home}-backup`, { recursive: true });
    await ann.up();
    await office.insert(ann, 9, "7");
    await expect(sheet(page)).toContainText("407");

    await ann.kill();
    await page.keyboard.type(" Truly.");
    for (const key of ["Control+Home", "End", "5"]) await page.keyboard.press(key);
    if (isClosed) await page.goto("about:blank");
    rmSync(ann.home, { recursive: true });
    cpSync(`${ann.home}-backup`, ann.home, { recursive: true });
    await ann.up();
    if (isClosed) await page.goto(address);
    await expect.poll(() => office.text(ann)).toBe("We owe 40\nThe end. Truly.");
    await expect.poll(() => shown(page)).toBe("We owe 40\nThe end. Truly.");
    await expect(truth(page)).toContainText("Some of your typing is not saved");

    await page.reload();
    await expect(banner(page).getByRole("blockquote")).toHaveText("We owe 4075");
    await press(page, "Discard");
    await expect(truth(page)).toHaveText(/^Saved/);
  });
}

for (const isSeen of [false, true]) {
  test(`typing in a copy that was made ${isSeen ? "after" : "before"} the page opened is not saved in the original`, async ({
    office,
  }) => {
    const [ann] = await office.found("Ann pays 400");
    const early = await office.open(ann);
    await ann.kill();
    cpSync(ann.home, `${ann.home}-backup`, { recursive: true });
    await ann.up();
    await office.insert(ann, 12, "\nAnn pays 400");
    await office.ask(ann, "edit", { document: DOCUMENT, at: 0, delete: 12, insert: "Ben owes 7" });
    const page = isSeen ? early : await office.open(ann);
    await expect.poll(() => shown(page)).toBe("Ben owes 7\nAnn pays 400");

    await ann.kill();
    for (const key of ["Control+End", "5"]) await page.keyboard.press(key);
    rmSync(ann.home, { recursive: true });
    cpSync(`${ann.home}-backup`, ann.home, { recursive: true });
    await ann.up();
    await expect(banner(page).getByRole("blockquote")).toHaveText("Ann pays 4005");
    expect(await office.text(ann)).toBe("Ann pays 400");
  });
}

test("typing in a clause that was cut down to another's words is not saved in that other", async ({
  office,
}) => {
  const [ann] = await office.found("We pay 400\nWe pay 400 a month");
  const page = await office.open(ann);
  await ann.kill();
  cpSync(ann.home, `${ann.home}-backup`, { recursive: true });
  await ann.up();
  await office.ask(ann, "edit", { document: DOCUMENT, at: 21, delete: 8 });
  await office.ask(ann, "edit", { document: DOCUMENT, at: 0, delete: 11 });
  await expect.poll(() => shown(page)).toBe("We pay 400");

  await ann.kill();
  for (const key of ["Control+End", "5"]) await page.keyboard.press(key);
  rmSync(ann.home, { recursive: true });
  cpSync(`${ann.home}-backup`, ann.home, { recursive: true });
  await ann.up();
  await expect(banner(page).getByRole("blockquote")).toHaveText("We pay 4005");
  expect(await office.text(ann)).toBe("We pay 400\nWe pay 400 a month");
});

test("typing is not saved in a copy of its clause that was made in the restored home", async ({
  office,
}) => {
  const [ann] = await office.found("Ann pays 400\nEnd");
  const page = await office.open(ann);
  const address = page.url();
  await ann.kill();
  cpSync(ann.home, `${ann.home}-backup`, { recursive: true });
  await ann.up();
  await office.insert(ann, 16, "!");
  await expect(sheet(page)).toContainText("End!");

  await ann.kill();
  for (const key of ["Control+Home", "End", "5"]) await page.keyboard.press(key);
  await page.goto("about:blank");
  rmSync(ann.home, { recursive: true });
  cpSync(`${ann.home}-backup`, ann.home, { recursive: true });
  await ann.up();
  await office.insert(ann, 16, "\nAnn pays 400");
  await office.ask(ann, "edit", { document: DOCUMENT, at: 0, delete: 12, insert: "Ben owes 7" });
  await page.goto(address);
  await expect(banner(page).getByRole("blockquote")).toHaveText("Ann pays 4005");
  expect(await office.text(ann)).toBe("Ben owes 7\nEnd\nAnn pays 400");
});

test("the rest of a figure whose start was excluded while the window was closed is shown", async ({
  office,
}) => {
  const [ann, dee] = await office.found("We pay 400", { Dee: "editor" });
  const page = await office.open(dee);
  const address = page.url();
  await Promise.all([ann.disconnect(), dee.disconnect()]);
  for (const role of ["reader", "editor"]) await office.ask(ann, "grant", { who: dee.key, role });
  for (const key of ["Backspace", "Backspace", "Backspace", "9"]) await page.keyboard.press(key);
  await expect.poll(() => office.text(dee)).toBe("We pay 9");
  await expect(truth(page)).toHaveText(/^Saved/);
  await dee.kill();
  await page.keyboard.type("50");
  await page.goto("about:blank");
  await dee.up();
  await office.sync(dee, ann);

  await page.goto(address);
  await expect(banner(page).getByRole("blockquote")).toHaveText("We pay 950");
  await expect(sheet(page)).toHaveText("We pay 400");
  expect(await office.text(dee)).toBe("We pay 400");
});

test("typing in a colleague's figure as that is excluded is marked, or shown as unsaved", async ({
  office,
}) => {
  const [ann, ben, dee] = await office.found("We pay 400", { Ben: "editor", Dee: "editor" });
  const page = await office.open(ben);
  let [passing, pass] = [Promise.resolve(), () => {}];
  await page.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage((message) => void passing.then(() => peer.send(message)));
  });
  await page.reload();
  await Promise.all([ann, ben, dee].map((it) => it.disconnect()));
  await office.ask(ann, "revoke", { who: dee.key });
  await office.ask(dee, "edit", { document: DOCUMENT, at: 7, delete: 3, insert: "9" });
  await office.sync(ben, dee);
  await expect(sheet(page)).toHaveText("We pay 9");

  passing = new Promise((resolve) => (pass = resolve));
  await page.keyboard.press("Control+End");
  await page.keyboard.type("50");
  await office.sync(ben, ann);
  await expect(sheet(page)).toContainText("400");
  pass();
  await expect(truth(page)).toHaveText(/^Saved|Some of your typing is not saved/);
  const { total } = await office.ask(ben, "collisions");
  if (!total) expect(await office.text(ben)).toBe("We pay 400");
});

test("marks of direction are not obeyed in typing that is shown as unsaved", async ({ office }) => {
  const [ann] = await office.found("Text.");
  const [page, [{ id }]] = [await office.open(ann), await office.ask(ann, "documents")];
  const typing = { was: "Pay \u202e009", changes: [{ from: 8, to: 8, insert: "\u202e1" }] };
  await page.evaluate(
    ([name, value]) => localStorage.setItem(name, value),
    [`stranded/${id}/1`, JSON.stringify(typing)],
  );
  await page.reload();
  await expect(banner(page).getByRole("blockquote")).toHaveText("Pay •009•1");
});

test("typing is not saved in its clause's twin, though each home has deleted another of the two", async ({
  office,
}) => {
  const [ann] = await office.found("Ann:\nPays 400\nBen:\nPays 400");
  const page = await office.open(ann);
  const address = page.url();
  await ann.kill();
  cpSync(ann.home, `${ann.home}-backup`, { recursive: true });
  await ann.up();
  await office.ask(ann, "edit", { document: DOCUMENT, at: 0, delete: 14 });
  await expect.poll(() => shown(page)).toBe("Ben:\nPays 400");

  await ann.kill();
  for (const key of ["Control+End", "5"]) await page.keyboard.press(key);
  await page.goto("about:blank");
  rmSync(ann.home, { recursive: true });
  cpSync(`${ann.home}-backup`, ann.home, { recursive: true });
  await ann.up();
  await office.ask(ann, "edit", { document: DOCUMENT, at: 18, delete: 9 });
  await page.goto(address);
  await expect(banner(page).getByRole("blockquote")).toHaveText("Pays 4005");
  expect(await office.text(ann)).toBe("Ann:\nPays 400\nBen:");
});

test("the striking of a word that waits to be saved outlives a restore, or is shown", async ({
  office,
}) => {
  const [ann] = await office.found("We will not");
  const page = await office.open(ann);
  await ann.kill();
  cpSync(ann.home, `${ann.home}-backup`, { recursive: true });
  await ann.up();
  await office.insert(ann, 0, "Rent is never due\n");
  await expect.poll(() => shown(page)).toContain("Rent");

  await ann.kill();
  for (const end of [["Control+End"], ["Control+Home", "End"]])
    for (const key of [...end, "Control+Shift+ArrowLeft", "Control+Shift+x"])
      await page.keyboard.press(key);
  rmSync(ann.home, { recursive: true });
  cpSync(`${ann.home}-backup`, ann.home, { recursive: true });
  await ann.up();
  await expect.poll(() => saved(office, ann)).toEqual(["We will <strike>not</>"]);
  await expect(banner(page).getByRole("blockquote")).toContainText("Rent is never due");
});

test("the text is searched for the likes of only so many unsaved passages", () => {
  const lines = Array.from(
    { length: 300 },
    (_, it) => `C${it}lause starts${it}. Middle. End${it}.`,
  );
  const text = textOf(lines.join("\n"));
  const typed = lines.map((_, it) => ({ from: text.line(it + 1).from + 1, insert: "x" }));
  const changes = ChangeSet.of(typed, text.length);
  const passages = passagesOf(text, changes, Formatting.plain(changes.newLength));
  expect(passages).toHaveLength(300);
  expect(passages.filter(({ isRepeated }) => !isRepeated)).toHaveLength(100);
});
