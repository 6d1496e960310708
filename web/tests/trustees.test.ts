import { expect, type Page } from "@playwright/test";
import { agree, dialog, manage, type Office, press, test, visit } from "./support/office";

const people = (page: Page) => page.getByRole("list", { name: "People" });
const trustees = (page: Page) => page.getByRole("region", { name: "Trustees" });

function threeTrustees(office: Office, others: Record<string, string> = {}) {
  return office.found("Text.", { Ben: "admin", Cat: "admin", ...others }, ["Ann", "Ben", "Cat"]);
}

test("the founder is voted out in one step each, and it is not called final early", async ({
  office,
}) => {
  const [ann, ben, cat] = await threeTrustees(office);
  await ann.kill();
  const [bens, cats] = [await office.open(ben), await office.open(cat)];
  await manage(bens, "Ann", "Vote out…");
  const [now, later] = [0, 1].map((nth) => dialog(bens).locator(".consequences").nth(nth));
  await expect(now).toContainText(/can contest it.*needs 1 more, from Cat/s);
  await expect(later).toContainText("cannot undo it");
  await expect(dialog(bens)).toContainText("that removes you too");
  await agree(bens, "Vote them out");
  await office.sync(cat, ben);
  await ben.disconnect();

  await visit(cats, "1 to review");
  await press(cats, "Vote…");
  await expect(dialog(cats)).toContainText("It leaves out Ann");
  await agree(cats, "Vote for it");
  await expect(cats.locator(".attention").first()).toContainText("known to have reached Ben");
  await expect(people(cats)).toContainText("Removed, contestable");

  await office.sync(cat, ben);
  await expect(people(cats)).toContainText("Removed, final");
  await expect(trustees(cats)).toContainText(/(Ben and Cat|Cat and Ben) together/);
  const history = cats.getByRole("list", { name: "Permission history" });
  await expect(history).toContainText(/Ben saw the charter adopted.*Ben proposed.*In force/s);
});

test("a founder who contests in mid-vote is voted out all the same", async ({ office }) => {
  const [ann, ben, cat] = await threeTrustees(office);
  await ann.disconnect();
  await office.ask(ben, "vote-out", { who: ann.key });
  await office.sync(ann, ben);
  await office.ask(ann, "contest", {});
  for (const laptop of [ben, cat]) await office.sync(laptop, ann);

  const cats = await office.open(cat);
  await visit(cats, "People");
  await expect(cats.getByRole("list", { name: "Permission history" })).toContainText(
    /Ben proposed.*together Awaits votes/,
  );
  await press(cats, "Side with Ben…");
  await expect(dialog(cats)).toContainText(/Ben \w+ will be an admin/);
  await agree(cats, "Vote for it");
  await office.sync(ben, cat);
  await expect(people(cats).locator(".removed")).toHaveText([/Ann.*Removed, final/]);
});

test("a trustee's lost key is replaced in one step each", async ({ office }) => {
  const [ann, ben, cat] = await threeTrustees(office);
  const fresh = await office.laptop("Cat's new laptop");
  const { fingerprint } = await fresh.ask("identity");
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await manage(anns, "Cat", "Replace a lost key…");
  await anns.getByLabel("Their new key").fill(fresh.key);
  await expect(dialog(anns).locator(".fingerprint")).toHaveText(fingerprint);
  await press(anns, "Replace the key");
  await expect(dialog(anns)).toContainText("Send this to Cat");

  await visit(bens, "1 to review");
  await press(bens, "Vote…");
  await expect(dialog(bens).locator(".fingerprint")).toHaveText(fingerprint);
  await agree(bens, "Vote for it");
  await expect(people(bens)).toContainText(/Cat \(old key\).*Removed, final/s);
  const charter = await office.ask(ben, "trustees");
  expect(charter.trustees.toSorted()).toEqual([ann.key, ben.key, fresh.key].toSorted());
  expect((await office.ask(ben, "members")).removed).toEqual({ [cat.key]: "final" });
});

test("the trustees are changed by a proposal and a vote", async ({ office }) => {
  const [ann, ben] = await threeTrustees(office, { Dee: "admin" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await visit(anns, "People");
  await press(anns, "Change the trustees…");
  await anns.getByRole("checkbox", { name: "Cat" }).uncheck();
  await expect(dialog(anns)).toContainText("none can be voted out");
  await anns.getByRole("checkbox", { name: "Dee" }).check();
  await expect(dialog(anns)).toContainText(/needs 1 more, from Ben.* or Cat/);
  await agree(anns, "Propose");

  await visit(bens, "1 to review");
  await press(bens, "Vote…");
  await agree(bens, "Vote for it");
  await expect(people(anns).getByRole("listitem").filter({ hasText: "Trustee" })).toHaveText([
    /Ann/,
    /Ben/,
    /Dee/,
  ]);
});

test("the line is repaired in one step each", async ({ office }) => {
  const [ann, ben, cat] = await threeTrustees(office);
  await cat.kill();
  await office.ask(ann, "vote-out", { who: cat.key });
  await office.sync(ben, ann);
  await ann.disconnect();
  await office.ask(ann, "propose", { trustees: [ann.key] });
  await office.ask(ben, "vote-out", { who: cat.key });
  await office.sync(ben, ann);

  for (const laptop of [ann, ben]) {
    const page = await office.open(laptop);
    await visit(page, "People");
    await expect(people(page)).toContainText("Removed, contestable");
    await press(page, "Repair…");
    await agree(page, "Vote for the repair");
    await office.sync(ben, ann);
  }
  await expect.poll(async () => (await office.ask(ben, "members")).removed[cat.key]).toBe("final");
});

test("an admin who cannot make a removal final is told who can, and offered nothing", async ({
  office,
}) => {
  const [ann, , cat, dee] = await office.found("Text.", {
    Ben: "admin",
    Cat: "admin",
    Dee: "admin",
  });
  const [anns, cats, dees] = [
    await office.open(ann),
    await office.open(cat),
    await office.open(dee),
  ];
  await manage(cats, "Ben", "Remove…");
  await expect(dialog(cats)).toContainText("that removes you too");
  await agree(cats, "Remove");

  await visit(dees, "1 to review");
  await expect(dees.locator(".attention").first()).toContainText(/not final.*confirms it: Ann/);
  await expect(dees.getByRole("button", { name: "Confirm…" })).toHaveCount(0);
  await visit(anns, "1 to review");
  await press(anns, "Confirm…");
  await agree(anns, "Confirm the removal");
  await expect(people(dees)).toContainText("Removed, final");
});

test("a new dossier has three trustees unless its founder chooses otherwise", async ({
  office,
}) => {
  const [ann, ben, cat] = await Promise.all(["Ann", "Ben", "Cat"].map((it) => office.laptop(it)));
  await ann.ask("identity", { name: "Ann" });
  const page = await office.browse(ann);
  await press(page, "New dossier");
  await page.getByLabel("Name of the dossier").fill("Harbour");
  for (const [index, { name, key }] of [ben, cat].entries()) {
    await page.getByLabel(`Trustee ${index + 2}: name`).fill(name);
    await page.getByLabel(`Trustee ${index + 2}: key`).fill(key);
  }
  await agree(page, "Make the dossier");
  await visit(page, "People");
  await expect(trustees(page)).toContainText("any 2 of Ann, Ben and Cat");
});
