import type { Deed } from "../src/peer/types";
import { expect } from "@playwright/test";
import { expectSituation, takeStep } from "./support/council";
import {
  agree,
  dialog,
  downloaded,
  inputMethod,
  manage,
  press,
  sheet,
  test,
  truth,
  visit,
} from "./support/office";

test("a removal in mid-edit keeps the cursor, says what went, and can be restored", async ({
  office,
}) => {
  const [ann, ben, dee] = await office.found("Seen.\nBen: ", { Ben: "editor", Dee: "editor" });
  const [anns, bens, dees] = [
    await office.open(ann),
    await office.open(ben),
    await office.open(dee),
  ];
  await ann.disconnect();
  await office.sync(ben, dee);
  await dees.keyboard.press("Control+Home");
  await dees.keyboard.type("The mayor 🖋 signed. ");
  await expect(sheet(bens)).toContainText("The mayor 🖋 signed. Seen.");

  await manage(anns, "Dee", "Remove…");
  await expect(dialog(anns)).toContainText("This removes Dee for good");
  await expect(dialog(anns)).toContainText("You are not in sync with any colleague");
  await agree(anns, "Remove");

  await bens.keyboard.type("typing ");
  await Promise.all([
    bens.keyboard.type("right through it ", { delay: 20 }),
    office.sync(ben, ann),
  ]);
  const notices = bens.getByRole("status", { name: "Notices" });
  await expect(notices).toContainText(
    "Ann removed Dee.Work by Dee is now excluded.The mayor 🖋 signed.",
  );
  await bens.keyboard.type("all");
  await expect.poll(() => office.text(ann)).toBe("Seen.\nBen: typing right through it all");

  await expect(dees.getByRole("region", { name: "You have been removed" })).toContainText(
    "Ann removed you",
  );
  await expect(truth(dees)).toHaveText("Your copy stops here");
  expect(String(await downloaded(dees, "Export my work"))).toContain("The mayor 🖋 signed.");

  await visit(bens, "Read what went");
  await expect(bens.locator(".card")).toContainText(
    /The mayor 🖋 signed. Seen.*Why: Ann.* revoked Dee/s,
  );
  await press(bens, "Restore");
  await expect.poll(() => office.text(ann)).toMatch(/^The mayor 🖋 signed. Seen./);
});

test("a word being composed survives the exclusion of the text on both sides of it", async ({
  office,
}) => {
  const [ann, ben, dee] = await office.found("Seen. ", { Ben: "editor", Dee: "editor" });
  const page = await office.open(ben);
  await ann.disconnect();
  await office.insert(dee, 6, "Not seen.");
  await office.sync(ben, dee);
  await expect(sheet(page)).toHaveText("Seen. Not seen.");
  await page.keyboard.press("Control+End");
  for (const _ of "seen.") await page.keyboard.press("ArrowLeft");

  const method = await inputMethod(page);
  await method.compose("うし");
  await office.ask(ann, "revoke", { who: dee.key });
  await office.sync(ben, ann);
  await expect(page.locator(".notice")).toBeVisible();
  // Time enough for the text to change, if it were going to.
  await page.waitForTimeout(500);
  await method.compose("うしお");
  await method.commit("潮");
  await page.keyboard.type("!");
  await expect.poll(() => office.text(ann)).toBe("Seen. 潮!");
});

test("what a removed author had not yet saved stays on screen, and in their export", async ({
  office,
}) => {
  const [ann, dee] = await office.found("Draft.", { Dee: "editor" });
  const page = await office.open(dee);
  await page.route("**/api/identity", (route) => route.abort());
  await dee.kill();
  await page.keyboard.type(" Last wordz");
  await page.keyboard.press("Backspace");
  await page.keyboard.type("s.");
  await office.ask(ann, "revoke", { who: "Dee" });
  await dee.up();
  await office.sync(dee, ann);
  await page.unrouteAll();

  await expect(truth(page)).toContainText(/not saved.*you are removed/);
  await expect(page.locator(".sheet .unsaved")).toHaveText(" Last words.");
  expect(String(await downloaded(page, "Export my work"))).toContain(" Last words.");
});

test("a duel goes to the senior, until the trustees confirm otherwise", async ({ office }) => {
  const [ann, ben, cat] = await office.found("Text.", { Ben: "admin", Cat: "admin" }, [
    "Ann",
    "Ben",
    "Cat",
  ]);
  const [anns, bens, cats] = [
    await office.open(ann),
    await office.open(ben),
    await office.open(cat),
  ];
  await manage(bens, "Ann", "Remove as of a moment…");
  await bens.getByLabel("From now on").check();
  await expect(dialog(bens)).toContainText("Ann could get back in");
  await ann.disconnect();
  await agree(bens, "Remove");
  await manage(anns, "Ben", "Remove as of a moment…");
  await anns.getByLabel("From now on").check();
  await agree(anns, "Remove");
  await office.sync(cat, ben);
  await office.sync(cat, ann);

  await visit(cats, "People");
  const history = cats.getByRole("list", { name: "Permission history" }).getByRole("listitem");
  await expect(history.filter({ hasText: "Ann removed Ben Stands" })).toContainText("A duel");
  await expect(history.filter({ hasText: "Ben removed Ann Does not stand" })).toHaveCount(1);
  await expect(cats.getByRole("figure")).toContainText("Ann’s side is the more senior");
  await office.sync(ben, cat);
  await expect(bens.getByRole("button", { name: "Contest…" })).toBeVisible();

  await takeStep(cats, "Vote");
  await office.sync(cat, ann);
  await takeStep(anns, "Vote");
  await office.sync(cat, ann);
  await expect(cats.getByRole("list", { name: "People" })).toContainText("Removed, final");
  await expect(cats.getByRole("button", { name: "Vote…" })).toHaveCount(0);
});

test("a senior contests a junior's removal, and is back", async ({ office }) => {
  const [ann, ben] = await office.found("Text.", { Ben: "admin" });
  const page = await office.open(ann);
  await office.ask(ben, "revoke", { who: "Ann" });
  await press(page, "Contest…");
  await agree(page, "Contest");
  await expect(page.getByRole("status", { name: "Notices" })).toContainText(
    "Ben’s removal of Ann no longer stands",
  );
  await sheet(page).press("!");
  await expect.poll(() => office.text(ann)).toContain("!");
});

test("an admin demotes, removes as of a moment, and removes everywhere, each after a preview", async ({
  office,
}) => {
  const [ann, ben, dee] = await office.found("", { Ben: "admin", Dee: "editor" });
  await office.insert(dee, 0, "Honest work. ");
  await office.insert(dee, 13, "A thief's lie.");
  const page = await office.open(ann);
  await expect(sheet(page)).toContainText("lie");
  await manage(page, "Dee", "Remove as of a moment…");
  await expect(dialog(page)).toContainText("Choose a moment");
  await expect(dialog(page).getByRole("button", { name: "Remove", exact: true })).toBeDisabled();
  await page.getByLabel("A thief's lie.").check();
  await expect(dialog(page)).toContainText("3 words by Dee will be excluded: “A thief's lie.”");
  await agree(page, "Remove");
  expect(await office.text(ann)).toBe("Honest work. ");

  await manage(page, "Ben", "Change role…");
  await page.getByLabel("Reader").check();
  await agree(page, "Change the role");
  await expect(page.getByRole("status", { name: "Notices" })).toContainText(
    "Ann demoted Ben to reader",
  );

  const { dossier } = await ann.ask("dossiers", { name: "Second" });
  await ann.ask(`dossiers/${dossier}/grant`, { who: ben.key, role: "editor" });
  await manage(page, "Ben", "Remove from all dossiers…");
  await agree(page, "Remove from 2 dossiers");
  await expect(page.getByText(/Ben is out of “.+” and “.+”/)).toBeVisible();
  const people = (await page.locator(".page").boundingBox())!;
  const notices = (await page.getByRole("status", { name: "Notices" }).boundingBox())!;
  expect(notices.y).toBeGreaterThanOrEqual(people.y + people.height);
  for (const id of [dossier, office.dossier])
    expect((await ann.ask(`dossiers/${id}/members`)).removed[ben.key]).toBe("final");
});

test("a removal from all dossiers warns of work that is unseen, or has arrived since", async ({
  office,
}) => {
  const [ann, dee] = await office.found("Text. ", { Dee: "editor" });
  await dee.disconnect();
  await office.insert(dee, 6, "Last words.");
  const page = await office.open(ann);
  await manage(page, "Dee", "Remove from all dossiers…");
  await expect(dialog(page)).toContainText("not in sync with any colleague");
  await expect(dialog(page)).not.toContainText("More has arrived");
  await office.sync(dee, ann);
  await press(page, "Look again");
  await expect(dialog(page)).not.toContainText("More has arrived");
  await agree(page, "Remove from 1 dossier");
  expect(await office.text(ann)).toBe("Text. Last words.");
});

test("a stolen key is replaced as of a moment, however much the thief has written", async ({
  office,
}) => {
  const [ann, dee] = await office.found("", { Dee: "editor" });
  await office.insert(dee, 0, "Honest work.");
  await office.insert(dee, 0, "The first lie.");
  for (let nth = 0; nth < 300; nth++) await office.insert(dee, 0, "Noise.");
  await office.sync(dee, ann);
  const page = await office.open(ann);
  await manage(page, "Dee", "Replace a lost key…");
  await page.getByLabel("Their new key").fill((await office.laptop("New")).key);
  await press(page, "Show earlier work");
  await page.getByLabel("The first lie.").check();
  await expect(dialog(page)).toContainText("by Dee will be excluded");
  await press(page, "Replace the key");
  await expect.poll(() => office.text(ann)).toBe("Honest work.");
});

test("an admin is told of a removal that lapsed, and adopts it", async ({ office }) => {
  const [ann, ben, dee] = await office.found("Text.", { Ben: "admin", Dee: "editor" });
  await ann.disconnect();
  await office.ask(ben, "revoke", { who: "Dee" });
  await office.ask(ann, "revoke", { who: "Ben" });
  await office.sync(ben, ann);
  const page = await office.open(ann);
  await visit(page, "1 to review");
  await expectSituation(page, "Dee is a member again");
  await takeStep(page, "Remove again");
  expect((await office.ask(ann, "members")).removed[dee.key]).toBe("final");
});

test("a removal that would no longer do what was shown is not signed", async ({ office }) => {
  const [ann, ben, dee] = await office.found("Text.", { Ben: "admin", Dee: "editor" });
  const page = await office.open(ben);
  await manage(page, "Dee", "Remove…");
  await expect(dialog(page)).toContainText("removes Dee, who cannot undo that");
  // Just as the button is pressed, news comes that Dee is now senior to Ben.
  await page.route("**/sign", async (route) => {
    await office.ask(ann, "grant", { who: dee.key, role: "admin" });
    await office.ask(ann, "grant", { who: ben.key, role: "editor" });
    await office.ask(ann, "grant", { who: ben.key, role: "admin" });
    await office.sync(ben, ann);
    await route.continue();
  });
  await press(page, "Remove");
  await expect(dialog(page).getByRole("alert")).toContainText("no longer do what you were shown");
  await expect(dialog(page)).toContainText("Dee could get back in");
  expect((await office.ask(ben, "members")).removed).toEqual({});
});

test("someone who is warned of their removal cannot go on typing unaware", async ({ office }) => {
  const [ann, ben, dee] = await office.found("Draft.", { Ben: "admin", Dee: "editor" });
  const page = await office.open(dee);
  await ann.disconnect();
  // Each removal follows text that Dee may not read, so her peer can only be warned.
  for (const admin of [ann, ben]) {
    await office.insert(admin, 0, "Secret. ");
    await office.ask(admin, "revoke", { who: dee.key });
  }
  await office.sync(ann, ben);
  await office.sync(dee, ann);

  await expect(page.getByRole("alert")).toContainText("It looks as if you have been removed");
  await expect(truth(page)).toContainText("Paused");
  await page.keyboard.type(" Unaware.");
  await press(page, "Write anyway");
  await expect(sheet(page)).toBeEditable();
  await sheet(page).press("Control+End");
  await page.keyboard.type(" Aware.");
  await expect.poll(() => office.text(dee)).toBe("Draft. Aware.");
  // Her choice covers what the page asks of the peer besides typing.
  await office.insert(dee, 0, "A ");
  await expect(truth(page)).toContainText("likely to be excluded");
  await expect(page.getByRole("alert")).toContainText("It looks as if you have been removed");
});

test("typing that was kept before such a warning is still saved", async ({ office }) => {
  const [ann, ben, dee] = await office.found("Draft.", { Ben: "admin", Dee: "editor" });
  const page = await office.open(dee);
  const address = page.url();
  await dee.kill();
  await page.keyboard.type(" Kept.");
  await expect(truth(page)).toContainText("kept in this browser");
  await page.goto("about:blank");
  await ann.disconnect();
  for (const admin of [ann, ben]) {
    await office.insert(admin, 0, "Secret. ");
    await office.ask(admin, "revoke", { who: dee.key });
  }
  await office.sync(ann, ben);
  await dee.up();
  await office.sync(dee, ann);
  expect((await office.ask(dee, "status")).standing).toBe("announced");
  await page.goto(address);
  await expect.poll(() => office.text(dee)).toBe("Draft. Kept.");
});

test("a colleague's typing does not make the removal dialog say that nobody is in sync", async ({
  office,
}) => {
  const [ann, dee] = await office.found("Text.", { Dee: "editor" });
  const [anns, dees] = [await office.open(ann), await office.open(dee)];
  await manage(anns, "Dee", "Remove…");
  await expect(dialog(anns)).toContainText("removes Dee");
  const warnings = await dialog(anns).evaluateHandle((dialog) => {
    const seen: string[] = [];
    const look = () =>
      seen.push(...[...dialog.querySelectorAll(".warning")].map((it) => it.textContent));
    new MutationObserver(look).observe(dialog, { childList: true, subtree: true });
    return seen;
  });
  const sentence = " And she went on typing, without a pause, for some seconds.";
  await dees.keyboard.type(sentence, { delay: 40 });
  await expect.poll(() => office.text(ann)).toBe(`Text.${sentence}`);
  expect(await warnings.jsonValue()).toEqual([]);

  await ann.disconnect();
  await expect(dialog(anns)).toContainText("You are not in sync with any colleague");
});

test("a senior who is demoted by a junior is offered a contest", async ({ office }) => {
  const [ann, ben, cat] = await office.found("Text.", { Ben: "admin", Cat: "admin" });
  await office.ask(cat, "grant", { who: ben.key, role: "reader" });
  for (const laptop of [cat, ben]) await office.sync(laptop, ann);
  const page = await office.open(ben);
  await visit(page, "1 to review");
  await press(page, "Contest…");
  await agree(page, "Contest");
  await expect.poll(async () => (await office.ask(ann, "members")).members[ben.key]).toBe("admin");
});

test("an editor whose work is beyond the quota is told so, and an admin can end it @alone", async ({
  office,
}) => {
  const [ann, dee] = await office.found("Text.", { Dee: "editor" });
  const [anns, dees] = [await office.open(ann), await office.open(dee)];
  for (let scan = 1; scan <= 8; scan++) {
    const make = { name: `Scan ${scan}`, text: "The tide.\n".repeat(800_000) };
    await office.ask(dee, "filing", { make });
  }
  const banner = dees.getByRole("region", { name: "Some of your work is waiting" });
  await expect(banner).toContainText(/only on this computer/);
  await visit(dees, "Sync");
  await expect(dees.getByRole("list", { name: "Connected colleagues" })).toContainText(
    /Dee \(\w+\) has used its daily quota/,
  );

  await visit(anns, "1 to review");
  await press(anns, "Remove…");
  await agree(anns, "Remove");
  // Dee still has more than is kept of excluded work, which Ann is told as soon as it is offered.
  await expect
    .poll(async () => (await office.ask(ann, "status")).alerts)
    .toMatchObject([{ concern: "work_cut_short", person: { key: dee.key } }]);
});

test("a removal that can still lapse is not said to be for good", async ({ office }) => {
  const [, ben] = await office.found("Text.", { Ben: "admin", Dee: "editor" });
  const page = await office.open(ben);
  await manage(page, "Dee", "Remove…");
  await expect(dialog(page)).toContainText("This removes Dee, who cannot undo that");
  await expect(dialog(page)).toContainText("it lapses if a more senior admin removes you");
  expect(await dialog(page).textContent()).not.toContain("for good");
});

test("a removal keeps nothing that its subject signs while the preview is read", async ({
  office,
}) => {
  const [ann, mal] = await office.found("Text.", { Mal: "admin" });
  const [page, puppet] = [await office.open(ann), await office.laptop("Puppet")];
  await manage(page, "Mal", "Remove…");
  await expect(dialog(page)).toContainText("removes Mal for good");
  await office.ask(mal, "grant", { who: puppet.key, role: "admin" });
  await office.sync(ann, mal);
  await expect(dialog(page)).toContainText("More has arrived since this was worked out");
  await agree(page, "Remove");
  await expect(page.getByRole("status", { name: "Notices" })).toContainText(
    "You signed only what you were shown",
  );
  expect(Object.keys((await office.ask(ann, "members")).members)).toEqual([ann.key]);
});

test("the notice of a removal goes once that removal has been undone", async ({ office }) => {
  const [ann, ben, dee] = await office.found("Text.", { Ben: "admin", Dee: "editor" });
  const page = await office.open(ann);
  const notices = page.getByRole("status", { name: "Notices" });
  await office.insert(dee, 0, "Seen. ");
  await office.sync(ben, dee);
  await office.sync(ann, ben);
  await Promise.all([ann, ben, dee].map((it) => it.disconnect()));
  await office.insert(dee, 0, "Unseen. ");
  await office.sync(ann, dee);
  await Promise.all([ann, dee].map((it) => it.disconnect()));
  await office.ask(ben, "revoke", { who: dee.key });
  await office.sync(ann, ben);
  await expect(notices).toContainText(/Ben.* removed Dee.*Work by Dee.* is now excluded/);

  const [since] = (await office.ask(ann, "permissions")).filter((it: Deed) => it.kind === "revoke");
  await office.ask(ann, "revoke", { who: ben.key, since: since.id });
  await expect(notices).toContainText(/removal of Dee.* no longer stands/);
  await expect(notices).not.toContainText(/removed Dee|Work by Dee.* is now excluded/);
});

test("a preview does not obey marks of direction in the work that it quotes", async ({
  office,
}) => {
  const [ann, dee] = await office.found("Pay ", { Dee: "editor" });
  await office.insert(dee, 4, "\u202e009");
  await office.sync(ann, dee);
  const page = await office.open(ann);
  await manage(page, "Dee", "Remove as of a moment…");
  await dialog(page).getByRole("radio").last().check();
  await expect(dialog(page)).toContainText(/will be excluded: .*009/);
  await expect(dialog(page)).not.toContainText("\u202e");
});

test("a key that was replaced across a removal is offered for removal too", async ({ office }) => {
  const [ann, ben, mal] = await office.found("Text.", { Ben: "admin", Mal: "editor" });
  await office.sync(ben, ann);
  for (const laptop of [ben, mal]) await laptop.disconnect();
  const { key } = await office.laptop("Spare");
  await office.ask(ben, "replace-key", { who: mal.key, key });
  await office.ask(ann, "revoke", { who: mal.key });
  await office.sync(ben, ann);
  const page = await office.open(ann);
  await visit(page, "1 to review");
  await expect(page.getByText("while that key was being replaced")).toBeVisible();
  await press(page, "Remove…");
  await agree(page, "Remove");
  await expect(page.getByText("while that key was being replaced")).toBeHidden();
  expect((await office.ask(ann, "members")).removed[key]).toBe("final");
});
