// A lawyer suggests, and an editor answers.

import { expect, type Page } from "@playwright/test";
import type { Suggestion } from "../src/peer/types";
import type { Laptop } from "./support/laptop";
import {
  agree,
  DOCUMENT,
  downloaded,
  inputMethod,
  type Office,
  press,
  sheet,
  test,
  truth,
  visit,
} from "./support/office";

const TEXT = "The mayor took 400 pounds.\nHe is guilty.";

async function waiting(office: Office, laptop: Laptop): Promise<string[]> {
  const listed: Suggestion[] = (await office.ask(laptop, "suggestions")).listed;
  return listed.map(({ was, insert }) => `${was}>${insert}`);
}

async function keys(page: Page, all: string) {
  for (const key of all.split(" ")) await page.keyboard.press(key);
}

const card = (page: Page, words: string) => page.locator(".suggestion", { hasText: words });

test("typing suggests, beside its line, and changes the text only once it is accepted", async ({
  office,
}) => {
  const [ann, ben] = await office.found(TEXT, { Ben: "editor" });
  const bens = await office.open(ben);
  await press(bens, "Suggesting");
  await keys(bens, `ArrowLeft ${"Backspace ".repeat(6).trim()}`);
  await bens.keyboard.type("chargedd");
  await keys(bens, "Backspace Control+ArrowLeft");
  await bens.keyboard.type("not ");
  await expect.poll(() => waiting(office, ann)).toEqual(["guilty>not charged"]);

  await keys(bens, `Control+Home ${"ArrowRight ".repeat(10).trim()}`);
  const method = await inputMethod(bens);
  await method.compose("pr");
  await method.commit("prétendument ");
  await keys(bens, "Control+End Enter");
  await bens.keyboard.type("He denies it.");
  await keys(bens, "Control+Home Control+Shift+ArrowRight Control+b");
  const all = ["The>The", ">prétendument ", "guilty>not charged", ">\nHe denies it."];
  await expect.poll(() => waiting(office, ann)).toEqual(all);
  await keys(bens, "Control+z");
  await expect.poll(() => waiting(office, ann)).toEqual(all.slice(1));
  await expect(sheet(bens).locator(".struck")).toHaveText("guilty");

  expect(await office.text(ann)).toBe(TEXT);
  expect(await office.ask(ann, "search?words=denies")).toEqual([]);
  await expect((await office.browse(ann)).getByText("3 suggestions")).toBeVisible();
  const anns = await office.open(ann);
  await expect(card(anns, "not charged")).toContainText("Ben");
  await press(anns, "File");
  expect((await downloaded(anns, "Export as plain text")).toString()).toBe(TEXT);
  await expect(anns.getByText("3 suggestions that nobody has accepted")).toBeVisible();
  await visit(anns, "What changed");
  await expect(anns.getByText("Ben suggests: Replace guilty with not charged")).toBeVisible();
  await anns.getByRole("link", { name: "suggests" }).first().click();
  const topOf = async (selector: string) => (await anns.locator(selector).boundingBox())!.y;
  await expect
    .poll(async () => Math.abs((await topOf(".in-hand")) - (await topOf(".added >> nth=0"))))
    .toBeLessThan(12);

  await card(anns, "prétendument").getByRole("button", { name: "Reject" }).click();
  await expect(anns.getByText("2 suggestions", { exact: true })).toBeVisible();
  await press(anns, "Answer all");
  await press(anns, "Accept all…");
  await agree(anns, "Accept all");
  const accepted = "The mayor took 400 pounds.\nHe is not charged.\nHe denies it.";
  await expect.poll(() => office.text(ben)).toBe(accepted);
  await expect(sheet(bens).locator(".added, .struck")).toHaveCount(0);
});

test("a suggestion outlasts a stopped peer, and opposite answers are put to a choice", async ({
  office,
}) => {
  const [ann, ben] = await office.found(TEXT, { Ben: "editor" });
  const page = await office.open(ann);
  await press(page, "Suggesting");
  await ann.kill();
  await page.keyboard.type(" Allegedly.");
  await expect(truth(page)).toContainText("1 suggestion not saved, but kept in this browser");
  await page.goto("about:blank");
  await ann.up();
  await page.goto(`${ann.origin}/#token=${ann.token}`);
  await page.locator(".cards a").first().click();
  await expect.poll(() => waiting(office, ann)).toEqual(["> Allegedly."]);

  await office.sync(ben, ann);
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  const [{ op }] = (await office.ask(ben, `suggestions?document=${DOCUMENT}`)).listed;
  await office.ask(ben, "answers", { suggestions: [op], accept: true });
  await press(page, "Withdraw");
  await expect.poll(() => waiting(office, ann)).toEqual([]);
  await office.sync(ben, ann);
  await expect(page.getByText("accepted on one computer and rejected on another")).toBeVisible();
  await page
    .getByRole("group", { name: "As you had it" })
    .getByRole("button", { name: "Use this" })
    .click();
  await expect.poll(() => office.text(ben)).toBe(TEXT);
  expect((await office.ask(ben, "collisions")).total).toBe(0);
});
