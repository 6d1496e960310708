// The pictures in docs/images, taken of real peers.

import { expect, type Page } from "@playwright/test";
import { fromMarkdown } from "../src/import/markdown";
import type { Laptop } from "./support/laptop";
import { DOCUMENT, manage, type Office, press, sheet, test, truth, visit } from "./support/office";

const { text, spans } = fromMarkdown(`# Who sold the harbour?

The north pier changed hands in March, **without a public tender**. The buyer, Meridian Quay Holdings, had been registered eleven days earlier.

> Nobody asked us. We read about it on the gate.

## What we can prove

1. The [deed](https://example.org/deed) is dated 14 March.
2. The council met to approve it on the 16th.
`);
const STORY = `${text}\n`;
const PRICE = "The price was four million, about a third of the last valuation. ";
const NAMES = ["Ann Okafor", "Ben Larsen", "Cat Moreno", "Dee Whitlock"];

test.use({ viewport: { width: 1200, height: 720 }, deviceScaleFactor: 1.5 });

async function newsroom(office: Office): Promise<Laptop[]> {
  const roles = { Ben: "admin", Cat: "admin", Dee: "editor" };
  const laptops = await office.found({ text: STORY, spans }, roles, ["Ann", "Ben", "Cat"]);
  const [ann, , cat] = laptops;
  for (const name of ["Interview notes", "Legal review", "Timeline"])
    await office.ask(ann, "filing", { make: { name, text: "" } });
  for (const [index, { key }] of laptops.entries())
    await office.ask(ann, "name", { who: key, name: NAMES[index] });
  await office.insert(cat, STORY.length, PRICE);
  await share(office, laptops);
  return laptops;
}

async function share(office: Office, [ann, ...others]: Laptop[]) {
  for (const laptop of [...others, ...others]) await office.sync(laptop, ann);
}

async function comment(office: Office, laptop: Laptop, on: string, text: string) {
  const documents: { id: string; name: string }[] = await office.ask(laptop, "documents");
  const document = documents.find(({ name }) => name === DOCUMENT)!.id;
  const from = STORY.indexOf(on);
  const comment = { document, operations: 1e9, from, to: from + on.length, text };
  return (await office.ask(laptop, "comments", { comment })).op;
}

async function take(page: Page, name: string) {
  await page.mouse.move(0, 0);
  await page.screenshot({ path: `test-results/showcase/${name}.png`, caret: "initial" });
}

test("writing together", async ({ office }) => {
  const laptops = await newsroom(office);
  const [ann, ben, cat] = laptops;
  const thread = await comment(
    office,
    ben,
    "eleven days earlier",
    "Do we have the registry extract?",
  );
  await comment(office, ben, "on the 16th", "Ask the clerk to comment before we run this.");
  await share(office, laptops);
  await office.ask(cat, "comments", { reply: { thread, text: "Yes, it is in the timeline." } });
  const [anns, bens, cats] = [
    await office.open(ann),
    await office.open(ben),
    await office.open(cat),
  ];
  await cats.keyboard.type("\nTwo councillors say that they never saw");
  await bens.keyboard.press("Control+Home");
  for (let line = 0; line < 5; line++) await bens.keyboard.press("ArrowDown");
  await bens.keyboard.press("End");
  await anns.keyboard.press("ArrowUp");
  await press(anns, /^Comments/);
  await expect(sheet(anns)).toContainText("never saw");
  await expect(anns.locator(".caret")).toHaveCount(2);
  await expect(anns.locator(".remark")).toHaveCount(3);
  await anns.waitForTimeout(500);
  await take(anns, "editor");
});

test("a collision", async ({ office }) => {
  const [ann, ben, cat] = await newsroom(office);
  const page = await office.open(ann);
  await ann.disconnect();
  const at = STORY.indexOf("eleven");
  await office.ask(ben, "edit", { document: DOCUMENT, at, delete: 6, insert: "nine" });
  await office.ask(cat, "edit", { document: DOCUMENT, at, delete: 6, insert: "twelve" });
  await share(office, [ann, ben, cat]);
  await expect(page.locator(".collided")).toBeVisible();
  await page.setViewportSize({ width: 1200, height: 780 });
  await take(page, "collision");
});

test("a removal in mid-edit", async ({ office }) => {
  const [ann, ben, cat, dee] = await newsroom(office);
  const [bens, dees] = [await office.open(ben), await office.open(dee)];
  await bens.setViewportSize({ width: 1200, height: 760 });
  await ann.disconnect();
  await office.sync(dee, ben);
  await dees.keyboard.type("The mayor was paid to sign. ");
  await expect(sheet(bens)).toContainText("paid to sign. ");
  await bens.keyboard.press("Control+End");
  await office.ask(ann, "revoke", { who: dee.key });
  await bens.keyboard.type("We have asked the port ");
  await expect(truth(bens)).toContainText("Saved");
  await office.sync(ben, ann);
  await expect(bens.locator(".notice del")).toBeVisible();
  await office.sync(cat, ben);
  await bens.keyboard.type("authority for");
  await expect(truth(bens)).toHaveText("Saved · held by 2 colleagues");
  await take(bens, "removal");
  await visit(bens, "Read what went");
  await expect(bens.locator(".card mark")).toBeVisible();
  await bens.setViewportSize({ width: 1200, height: 520 });
  await take(bens, "excluded");
});

test("a duel", async ({ office }) => {
  const [ann, ben, cat] = await newsroom(office);
  await ann.disconnect();
  await office.ask(ben, "revoke", { who: ann.key });
  await office.ask(ann, "revoke", { who: ben.key });
  await office.sync(cat, ben);
  await office.sync(cat, ann);
  await office.ask(cat, "confirm", { who: ben.key });
  const page = await office.open(cat);
  await visit(page, "People");
  await expect(page.getByRole("figure")).toBeVisible();
  await page.getByRole("figure").evaluate((duel) => duel.scrollIntoView({ block: "center" }));
  await take(page, "duel");
});

test("voting a trustee out", async ({ office }) => {
  const [ann] = await newsroom(office);
  const page = await office.open(ann);
  await manage(page, "Ben Larsen", "Vote out…");
  await expect(page.getByRole("dialog")).toContainText("must vote too");
  await take(page, "vote-out");
});

test("suggesting", async ({ office }) => {
  const [ann, ben] = await newsroom(office);
  const at = STORY.indexOf("changed hands");
  await office.ask(ben, "suggestions", { document: DOCUMENT, at, delete: 13, insert: "was sold" });
  await comment(office, ben, "on the 16th", "Ask the clerk to comment before we run this.");
  await office.sync(ben, ann);
  const page = await office.open(ann);
  await page.setViewportSize({ width: 1200, height: 620 });
  await expect(page.getByRole("button", { name: "Accept", exact: true })).toBeVisible();
  await take(page, "suggestion");
});

test("exhibits", async ({ office }) => {
  const [ann, , cat] = await newsroom(office);
  const page = await office.open(ann);
  const paper = await page.context().newPage();
  await paper.setContent("<h1>Deed of sale</h1><p>The north pier, with its sheds and cranes.</p>");
  const file = new Blob([new Uint8Array(await paper.pdf())]);
  await paper.close();
  for (const name of ["Deed of sale", "Valuation", "Council/Agenda", "Council/Minutes"])
    await office.ask(cat, `attach?name=${encodeURIComponent(name)}.pdf`, file);
  await visit(page, "Exhibits");
  await visit(page, "Deed of sale.pdf");
  await expect(page.locator(".preview canvas")).toBeVisible();
  await visit(page, "All exhibits");
  await page.locator(".twig").click();
  await expect(page.getByText("No other copy is known")).toHaveCount(3);
  await page.setViewportSize({ width: 1200, height: 560 });
  await take(page, "exhibits");
});
