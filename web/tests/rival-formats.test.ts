// Words that two people format differently at once: marking them, and settling that.

import { execFileSync } from "node:child_process";
import { expect } from "@playwright/test";
import { toFormats } from "../src/format/wire";
import { textOf } from "../src/text/units";
import { saved } from "./support/formatted";
import { TIDELINE } from "./support/laptop";
import { DOCUMENT, sheet, test } from "./support/office";

test("words that one strikes through while another unstrikes them are marked until someone chooses", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Never", { Ben: "editor" });
  const pages = [await office.open(ann), await office.open(ben)];
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  for (const [index, laptop] of [ann, ben].entries()) {
    await expect(sheet(pages[index])).toHaveText("Never");
    await sheet(pages[index]).focus();
    await pages[index].keyboard.press("Control+a");
    for (let toggle = 0; toggle <= index; toggle++) {
      const before = await saved(office, laptop);
      await pages[index].keyboard.press("Control+Shift+x");
      await expect.poll(() => saved(office, laptop)).not.toEqual(before);
    }
  }
  const struck = await saved(office, ann);
  await office.sync(ben, ann);

  const card = pages[1].locator(".collision");
  await expect(card).toContainText("formatted differently");
  expect((await office.ask(ann, "status?review=true")).review.collisions).toBe(1);
  const listed = execFileSync(TIDELINE, ["--home", ann.home, "collisions", office.dossier]);
  expect(listed.toString()).toMatch(/formatted differently[^]*Never \[struck through\]/);
  await card.getByRole("group", { name: "As Ann had it" }).getByRole("button").click();
  await expect(card).toHaveCount(0);
  await office.sync(ben, ann);
  expect(await saved(office, ben)).toEqual(struck);
  expect((await office.ask(ann, "collisions")).total).toBe(0);
});

test("a word that is struck out while its clause is moved is marked in the new place", async ({
  office,
}) => {
  const clause = "Not one tenant shall sublet the pier. ";
  const [ann, ben] = await office.found(`${clause}Rent is due. `, { Ben: "editor" });
  const page = await office.open(ben);
  await expect(sheet(page)).toContainText("Rent");
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  await sheet(page).focus();
  for (const key of ["Control+Home", ...Array(3).fill("Shift+ArrowRight"), "Control+Shift+x"])
    await page.keyboard.press(key);
  await expect.poll(async () => (await saved(office, ben))[0]).toContain("<strike>");
  await office.ask(ann, "edit", { document: DOCUMENT, at: 0, delete: clause.length });
  await office.insert(ann, 13, clause);
  await office.sync(ben, ann);

  const { listed } = await office.ask(ann, "collisions");
  expect(listed).toMatchObject([{ misplacement: "rival_formats", at: 13, text: "Not" }]);
  expect((await office.ask(ben, "collisions")).listed).toEqual(listed);
  await page.getByRole("group", { name: "As you had it" }).getByRole("button").click();
  await expect(page.locator(".collision")).toHaveCount(0);
  await office.sync(ben, ann);
  expect((await saved(office, ann))[0]).toMatch(/^Rent is due. <strike>Not<\/> one/);
  expect((await office.ask(ann, "collisions")).total).toBe(0);
});

test("a paragraph that is made a heading while it is moved is marked in the new place", async ({
  office,
}) => {
  const title = "Repairs to the pier and the roof";
  const [ann, ben] = await office.found(`Rent is due.\n${title}\nKeep no pets.\n`, {
    Ben: "editor",
  });
  const pages = [await office.open(ann), await office.open(ben)];
  for (const page of pages) await expect(sheet(page)).toContainText("Rent");
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  const keys = [["Shift+ArrowDown", "Control+x", "Control+End", "Control+v"], ["Control+Alt+2"]];
  for (const [index, page] of pages.entries()) {
    await sheet(page).focus();
    for (const key of ["Control+Home", "ArrowDown", ...keys[index]]) await page.keyboard.press(key);
  }
  await expect.poll(async () => (await saved(office, ann))[2]).toBe(title);
  await expect.poll(async () => (await saved(office, ben))[1]).toBe(`heading 2: ${title}`);
  await office.sync(ben, ann);

  const { listed } = await office.ask(ann, "collisions");
  expect(listed).toMatchObject([{ misplacement: "rival_formats", text: title }]);
  expect((await office.ask(ben, "collisions")).listed).toEqual(listed);
  await pages[1].getByRole("group", { name: "As you had it" }).getByRole("button").click();
  await expect(pages[1].locator(".collision")).toHaveCount(0);
  await office.sync(ben, ann);
  expect((await saved(office, ann))[2]).toBe(`heading 2: ${title}`);
});

test("struck words stay struck on a card for repeated text, and around excluded work", async ({
  office,
}) => {
  const spans = [{ attribute: "strike" as const, from: 11, to: 14, value: "1" }];
  const lease = { text: "Ben shall not sublet the pier.", spans };
  const [ann, ben, dee] = await office.found(lease, { Ben: "editor", Dee: "editor" });
  await Promise.all([ann, ben, dee].map((it) => it.disconnect()));
  const formats = toFormats(textOf(lease.text), lease.spans);
  for (const who of [ann, ben])
    await office.ask(who, "filing", { make: { name: "Copy", text: lease.text, formats } });
  await office.ask(dee, "edit", { document: DOCUMENT, at: 14, delete: 6, insert: "sell" });
  await office.sync(dee, ben);
  await office.ask(ann, "revoke", { who: dee.key });
  await office.sync(ben, ann);

  const struck = [[10, 13]];
  const { listed } = await office.ask(ben, "collisions");
  expect(listed).toMatchObject([
    { misplacement: "repeated_document", struck, wordings: [{ struck }] },
  ]);
  const printed = execFileSync(TIDELINE, ["--home", ben.home, "excluded", office.dossier]);
  expect(String(printed)).toContain("Ben shall [struck out: not] ");
});
