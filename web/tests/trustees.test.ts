import { expect } from "@playwright/test";
import {
  expectGist,
  expectSituation,
  people,
  photograph,
  situations,
  takeStep,
  threeTrustees,
  trustees,
} from "./support/council";
import { agree, dialog, manage, press, test, visit } from "./support/office";

test("the founder is voted out in one step each, and it is not called final early", async ({
  office,
}) => {
  const [ann, ben, cat] = await threeTrustees(office);
  await office.sync(ben, cat);
  await ann.kill();
  const [bens, cats] = [await office.open(ben), await office.open(cat)];
  await visit(bens, "People");
  await expect(trustees(bens)).toContainText("The signed list of trustees is called the charter");
  await photograph(bens);
  await manage(bens, "Ann", "Vote out…");
  await expectGist(bens, [
    "Ann is an admin and a trustee.",
    /^This locks Ann out at once, and casts your vote to take Ann off the list of trustees/,
    "To make the removal final, Cat must vote too; until then, Ann could get back in and remove you instead.",
  ]);
  await dialog(bens).getByText("Details").click();
  await expect(dialog(bens).getByText("A charter is the signed list")).toBeVisible();
  await dialog(bens).getByRole("button", { name: "Cancel" }).scrollIntoViewIfNeeded();
  await photograph(bens);
  await agree(bens, "Vote them out");
  await expectSituation(bens, "Cat must vote too. You need do nothing.");
  await office.sync(cat, ben);
  await ben.disconnect();

  await visit(cats, "1 to review");
  await expectSituation(cats, "you must vote, as Ben has.");
  await press(cats, "Vote…");
  await expectGist(cats, [/^Ben has proposed/, /deciding vote/, /Ben must go online/]);
  await agree(cats, "Vote");
  await expectSituation(cats, "final, Ben must go online");
  await expect(people(cats)).toContainText("Removed, not yet final");

  await office.sync(cat, ben);
  await expect(people(cats)).toContainText("Removed, final");
  await expect(trustees(cats)).toContainText("you and Ben, and both must agree");
  const history = cats.getByRole("list", { name: "Permission history" });
  await expect(history).toContainText(/Ben saw the result.*Ben proposed.*The present trustees/s);
});

test("a founder who contests in mid-vote is voted out all the same", async ({ office }) => {
  const [ann, ben, cat] = await threeTrustees(office);
  await ann.disconnect();
  await office.ask(ben, "vote-out", { who: ann.key });
  await office.sync(ann, ben);
  await ann.disconnect();
  const anns = await office.browse(ann);
  await anns.locator(".cards a").click();
  await expect(anns.getByRole("alert")).toContainText("Ben removed you");
  await photograph(anns);
  await press(anns, "Contest…");
  await expectGist(anns, [/not yet final/, /lets you back in as an admin/, /Cat/]);
  await agree(anns, "Contest");
  for (const laptop of [ben, cat]) await office.sync(laptop, ann);

  const cats = await office.open(cat);
  await visit(cats, "People");
  await expect(cats.getByRole("list", { name: "Permission history" })).toContainText(
    /Ben proposed.*together Awaits votes/,
  );
  await expectSituation(cats, "Ben voted to remove Ann, who has removed Ben.");
  await press(cats, "Side with Ben…");
  await expectGist(cats, [/^Ben has proposed/, /lets Ben back in as an admin/, /Ben/]);
  await agree(cats, "Side with Ben");
  await office.sync(ben, cat);
  await expect(people(cats).locator(".removed")).toHaveText([/Ann.*Removed, final/]);
});

test("a contest that shows a removed trustee the text needs a tick beside her name", async ({
  office,
}) => {
  const [ann, ben, cat] = await threeTrustees(office);
  await office.ask(ann, "revoke", { who: ben.key });
  await office.ask(ann, "revoke", { who: cat.key });
  // A sync would not tell Ben of a removal that follows his own.
  const bundle = `dossiers/${(await office.ask(ann, "status")).dossier}/bundle`;
  await ben.request(bundle, await (await ann.request(bundle)).blob());
  const page = await office.browse(ben);
  await page.locator(".cards a").first().click();
  await press(page, "Contest…");
  await expect(dialog(page)).toContainText("your computer will show Cat");
  await expect(dialog(page).getByRole("button", { name: "Contest" })).toBeDisabled();
  await dialog(page).getByRole("checkbox", { name: "Show the text to Cat" }).check();
  await agree(page, "Contest");
});

test("a trustee who lost a duel is told whose vote is awaited, and offered no contest", async ({
  office,
}) => {
  const [ann, ben] = await threeTrustees(office);
  await ben.disconnect();
  await office.ask(ann, "vote-out", { who: ben.key });
  await office.ask(ben, "vote-out", { who: ann.key });
  await office.sync(ben, ann);
  const page = await office.browse(ben);
  await page.locator(".cards a").first().click();
  const banner = page.getByRole("region", { name: "You have been removed" });
  await expect(banner).toContainText(/awaits the other trustees' votes.*Cat/);
  await expect(banner.getByRole("button", { name: "Contest…" })).toHaveCount(0);
});

test("a trustee's lost key is replaced in one step each", async ({ office }) => {
  const [ann, ben, cat] = await threeTrustees(office);
  const fresh = await office.laptop("Cat's new laptop");
  const { fingerprint } = await fresh.ask("identity");
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await manage(anns, "Cat", "Replace a lost key…");
  await anns.getByLabel("Their new key").fill(fresh.key);
  await expect(dialog(anns).locator(".fingerprint")).toHaveText(fingerprint);
  await expectGist(anns, ["Cat is an admin and a trustee.", /new key/, /Ben must vote too/]);
  await press(anns, "Replace the key");
  await expect(dialog(anns)).toContainText("Send this to Cat");

  await visit(bens, "1 to review");
  await expectSituation(bens, "you must vote");
  await press(bens, "Vote…");
  await expect(dialog(bens).locator(".fingerprint")).toHaveText(fingerprint);
  await expectGist(bens, [/^Ann has proposed/, /deciding vote/, /Ann must go online/]);
  await agree(bens, "Vote");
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
  await expect(dialog(anns).locator(".warning")).toContainText("none can be voted out");
  await anns.getByRole("checkbox", { name: "Dee" }).check();
  await expectGist(anns, [
    "The trustees are you, Ben and Cat, and any 2 can decide.",
    "This casts your vote to make Dee a trustee in place of Cat.",
    /^(Ben or Cat|Cat or Ben) must vote too; until then, the trustees stay as they are/,
  ]);
  await agree(anns, "Propose");

  await visit(bens, "1 to review");
  await expectSituation(bens, "a vote from you or Cat");
  await takeStep(bens, "Vote");
  await expect(people(anns).getByRole("listitem").filter({ hasText: "Trustee" })).toHaveText([
    /Ann/,
    /Ben/,
    /Dee/,
  ]);
});

test("two changes begun apart are both made, by pressing whatever is offered", async ({
  office,
}) => {
  const [ann, ben, cat, dee] = await threeTrustees(office, { Dee: "admin" });
  const fresh = await office.laptop("Cat's new laptop");
  await Promise.all([cat.kill(), ann.disconnect()]);
  const trustees = [ann, ben, cat, dee].map(({ key }) => key);
  await office.ask(ann, "replace-key", { who: cat.key, key: fresh.key });
  await office.ask(ben, "propose", { trustees });

  const laptops = [ann, ben, dee];
  const pages = await Promise.all(laptops.map((laptop) => office.open(laptop)));
  const share = async () => {
    for (const laptop of [ben, dee, ben, dee]) await office.sync(laptop, ann);
  };
  let steps = 0;
  for (let idle = 0, turn = 0; idle < laptops.length; turn = (turn + 1) % laptops.length) {
    await share();
    const { alerts } = await office.ask(laptops[turn], "status");
    idle = alerts.some((alert: { remedy?: object }) => alert.remedy) ? 0 : idle + 1;
    if (idle) continue;
    expect(++steps).toBeLessThan(8);
    const page = pages[turn];
    await page.reload();
    await visit(page, "People");
    const button = situations(page).getByRole("button").first();
    const label = (await button.innerText()).replace("…", "");
    if (label === "Propose again")
      await expect(situations(page).first()).toContainText(/Your proposal to make.*3 of 4 needed/);
    await photograph(page);
    await button.click();
    await expectGist(page, [/\w/, /^This casts/, /\w/]);
    await agree(page, label);
  }
  const expected = [ann, ben, fresh, dee].map(({ key }) => key);
  expect((await office.ask(ben, "trustees")).trustees.toSorted()).toEqual(expected.toSorted());
  expect((await office.ask(ben, "members")).removed).toEqual({ [cat.key]: "final" });
});

test("an earlier decision is dropped only by each voter's separate choice", async ({ office }) => {
  const [ann, ben, cat, dee] = await threeTrustees(office, { Dee: "editor" });
  const { op } = await office.ask(ann, "revoke", { who: dee.key });
  for (const laptop of [ann, ben]) {
    await office.sync(ben, ann);
    await office.ask(laptop, "vote", { op });
  }
  for (const laptop of [ben, cat]) await office.sync(laptop, ann);
  const [anns, cats] = [await office.open(ann), await office.open(cat)];
  await visit(anns, "People");
  await press(anns, "Change the trustees…");
  await dialog(anns).getByText("Also drop an earlier decision").click();
  await anns.getByLabel("Drop the trustees’ support for the removal of Dee").check();
  await expectGist(anns, [
    /^The trustees are/,
    /drop their support for the removal of Dee/,
    /must vote too; nobody is let in or locked out/,
  ]);
  await agree(anns, "Propose");

  await visit(cats, "1 to review");
  await expectSituation(cats, "drop their support for the removal of Dee");
  await press(cats, "Vote…");
  await expectGist(cats, [
    /drop their support for the removal of Dee/,
    /deciding vote/,
    /^Nobody else.*nobody is let in or locked out/,
  ]);
  await expect(dialog(cats).getByRole("button", { name: "Vote" })).toBeDisabled();
  await cats.getByLabel("Drop the trustees’ support for the removal of Dee").check();
  await agree(cats, "Vote");
  const { in_force } = await office.ask(cat, "charters");
  expect(in_force).toMatchObject({ upholds: [], drops: ["the removal of Dee"] });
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
    await expect(people(page)).toContainText("Removed, not yet final");
    await expectSituation(page, /final, .* for a repair/);
    await press(page, "Repair…");
    await expectGist(page, [
      /former trustee/,
      /^This casts/,
      laptop === ann ? /^Ben must vote/ : /^Ann must go online/,
    ]);
    await agree(page, "Repair");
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
  await expectGist(cats, [
    "Ben is an admin.",
    /^This locks Ben out at once/,
    "To make the removal final, Ann must confirm it; until then, Ben could get back in and remove you instead.",
  ]);
  await agree(cats, "Remove");

  await visit(dees, "1 to review");
  await expectSituation(dees, "final, Ann must confirm it.");
  await expect(situations(dees).getByRole("button")).toHaveCount(0);
  await visit(anns, "1 to review");
  await expectSituation(anns, "final, you must confirm it.");
  await press(anns, "Confirm…");
  await expectGist(anns, [/^Ben is locked out/, /makes the removal of Ben final/, /^Nobody else/]);
  await agree(anns, "Confirm");
  await expect(people(dees)).toContainText("Removed, final");

  await manage(anns, "Dee", "Remove…");
  await expectGist(anns, ["Dee is an admin.", /^This removes Dee for good/, /^Nobody else/]);
});

test("a new dossier has three trustees unless its founder chooses otherwise", async ({
  office,
}) => {
  const [ann, ben, cat] = await Promise.all(["Ann", "Ben", "Cat"].map((it) => office.laptop(it)));
  await ann.ask("identity", { name: "Ann" });
  const page = await office.browse(ann);
  await press(page, "New dossier");
  await page.getByLabel("Name of the dossier").fill("Harbour");
  await expect(dialog(page)).toContainText(/survives one trustee.*survives two.*survives none/);
  await photograph(page);
  for (const [index, { name, key }] of [ben, cat].entries()) {
    await page.getByLabel(`Trustee ${index + 2}: name`).fill(name);
    await page.getByLabel(`Trustee ${index + 2}: key`).fill(key);
  }
  await agree(page, "Make the dossier");
  await visit(page, "People");
  await expect(trustees(page)).toContainText("you, Ben and Cat, and any 2 can decide");
});

test("a voter is asked about a trustee whose removal arrives after his vote", async ({
  office,
}) => {
  const [ann, ben, cat] = await threeTrustees(office);
  for (const laptop of [ben, cat]) await laptop.disconnect();
  for (const { key } of [cat, ben]) await office.ask(ann, "revoke", { who: key });
  await office.ask(ben, "vote-out", { who: ann.key });
  const bundle = `dossiers/${(await office.ask(ann, "status")).dossier}/bundle`;
  await ben.request(bundle, await (await ann.request(bundle)).blob());
  const page = await office.browse(ben);
  await page.locator(".cards a").first().click();
  await visit(page, "People");
  await press(page, "Show the text…");
  await dialog(page).getByRole("checkbox", { name: "Show the text to Cat" }).check();
  await agree(page, "Show the text");
  await expect(page.getByRole("button", { name: "Show the text…" })).toBeHidden();
});
