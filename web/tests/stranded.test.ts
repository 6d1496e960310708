// Unsaved typing whose text has changed under it so that it has no known place is shown as unsaved.

import { cpSync, rmSync } from "node:fs";
import { expect, type Page } from "@playwright/test";
import { saved } from "./support/formatted";
import { DOCUMENT, press, sheet, shown, test, truth } from "./support/office";

const banner = (page: Page) => page.getByRole("region", { name: "Typing that is not saved" });

for (const isClosed of [false, true]) {
  test(`over a restored home, a window that was ${isClosed ? "closed" : "open"} shows all its typing and saves none`, async ({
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
    await expect(truth(page)).toContainText("Some of your typing is not saved");
    await expect.poll(() => shown(page)).toBe("We owe 40\nThe end.");

    await page.reload();
    await expect(banner(page).getByRole("blockquote")).toHaveText([
      "We owe 4075",
      "The end. Truly.",
    ]);
    expect(await office.text(ann)).toBe("We owe 40\nThe end.");
    for (const _ of ["figure", "sentence"]) await press(page, "Discard");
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

test("a peer that is slow to turn down such typing is not called silent afterwards", async ({
  office,
}) => {
  const [ann, ben, dee] = await office.found("We pay 400", { Ben: "editor", Dee: "editor" });
  const page = await office.open(ben);
  const held: (() => void)[] = [];
  await page.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage((message) => {
      if (JSON.parse(`${message}`).type === "edit") held.push(() => peer.send(message));
      else peer.send(message);
    });
  });
  await page.clock.install({ time: 0 });
  await page.reload();
  await Promise.all([ann, ben, dee].map((it) => it.disconnect()));
  await office.ask(ann, "revoke", { who: dee.key });
  await office.ask(dee, "edit", { document: DOCUMENT, at: 7, delete: 3, insert: "9" });
  await office.sync(ben, dee);
  await expect(sheet(page)).toHaveText("We pay 9");

  // The exclusion takes the typing away before the page's patience ends.
  await sheet(page).press("Control+End");
  await page.clock.pauseAt(3_600_000);
  await page.keyboard.type("5");
  await expect.poll(() => held.length).toBe(1);
  await office.sync(ben, ann);
  await expect(sheet(page)).toHaveText("We pay 400");
  await page.clock.resume();
  await expect(truth(page)).toContainText("not answering");
  held[0]();
  await expect(truth(page)).toContainText("Some of your typing is not saved");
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

test("the striking of a word that waits to be saved is shown after a restore", async ({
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
  await expect(banner(page).getByRole("blockquote")).toHaveText([
    "Rent is never due",
    "We will not",
  ]);
  expect(await saved(office, ann)).toEqual(["We will not"]);
});
