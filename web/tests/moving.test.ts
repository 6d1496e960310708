import { expect } from "@playwright/test";
import { expectGist, expectSituation, photograph, threeTrustees } from "./support/council";
import {
  agree,
  dialog,
  DOCUMENT,
  manage,
  press,
  sheet,
  test,
  truth,
  visit,
} from "./support/office";

test("after a second lost key the work is moved, and a member follows with one click", async ({
  office,
}) => {
  const [ann, ben, cat, dee] = await threeTrustees(office, { Dee: "editor" });
  await office.insert(dee, 5, " ☂ The mayor signed. Gone.");
  const [{ id: document }] = await office.ask(dee, "documents");
  for (const [from, to, text] of [
    [12, 17, "Which mayor?"],
    [26, 31, "Cut this."],
  ])
    await office.ask(dee, "comments", { comment: { document, operations: 1e9, from, to, text } });
  await office.ask(dee, "edit", { document: DOCUMENT, at: 25, delete: 6 });
  await office.sync(dee, ann);
  for (const { id: thread, quote } of await office.ask(ann, "comments")) {
    const reply = { reply: { thread, text: "The last one." } };
    await office.ask(ann, "comments", quote ? reply : { resolve: { thread, resolved: true } });
  }

  const [cat2, ben2] = [await office.laptop("Cat 2"), await office.laptop("Ben 2")];
  for (const laptop of [ann, ben]) {
    await office.ask(laptop, "replace-key", { who: cat.key, key: cat2.key });
    await office.sync(ben, ann);
  }
  await office.sync(cat2, ann);
  const anns = await office.open(ann);
  await manage(anns, "Ben", "Replace a lost key…");
  await anns.getByLabel("Their new key").fill(ben2.key);
  await expect(dialog(anns)).toContainText("The removal of Cat (old key) will stop being final");
  await expectGist(anns, [/^Ben is an admin/, /new key/, /even then whoever has the old key/]);
  await press(anns, "Replace the key");
  await press(anns, "Done");
  await office.sync(cat2, ann);
  await office.ask(cat2, "replace-key", { who: ben.key, key: ben2.key });
  for (const laptop of [cat2, dee]) await office.sync(laptop, ann);
  await ann.disconnect();
  await office.insert(dee, 0, "Written on the train. ");

  await expectSituation(anns, /Cat \(old key\).*enough votes between them/);
  await anns.locator(".situation").getByRole("button").first().click();
  await expectGist(anns, [/could still get back/, /1 document and 2 comments/, /one click/]);
  await agree(anns, "Move");
  await expect(sheet(anns)).toHaveText("Text. ☂ The mayor signed.");

  const dees = await office.open(dee);
  await office.sync(dee, ann);
  const banner = dees.getByRole("region", { name: "This dossier has moved" });
  await expect(banner).toContainText(/Ann has moved this work.*4 words by Dee did not get copied/);
  await expect(truth(dees)).toHaveText("Paused, because the work has moved");
  expect(await dee.ask("dossiers")).toHaveLength(1);
  await photograph(dees);
  await press(dees, "Join");
  await expect(sheet(dees)).toHaveText("Text. ☂ The mayor signed.");

  const old = office.dossier;
  office.dossier = (await office.ask(dee, "status")).moved.to;
  const members = {
    [ann.key]: "admin",
    [ben2.key]: "admin",
    [cat2.key]: "admin",
    [dee.key]: "editor",
  };
  const people = [ann, ben2, cat2, dee].map(({ key }) => ({
    name: expect.any(String),
    keys: [key],
  }));
  expect(await office.ask(dee, "members")).toEqual({ members, removed: {}, people });
  const threads: { at: number }[] = await office.ask(dee, "comments");
  expect(threads.toSorted((one, other) => one.at - other.at)).toMatchObject([
    {
      at: 12,
      quote: "mayor",
      resolved: false,
      remarks: [{ text: "Dee wrote: Which mayor?" }, { text: "Ann wrote: The last one." }],
    },
    { at: 25, quote: "", resolved: true, remarks: [{ text: "Dee wrote: Cut this." }] },
  ]);

  await visit(dees, "All dossiers");
  await dees.locator(`.cards a[href*="${old}"]`).filter({ hasText: "Moved" }).click();
  await expect(sheet(dees)).toContainText("Written on the train.");
  await expect(banner).toContainText("You have joined it");
  await photograph(dees);
});

test("the new dossier tells an editor what missed the move, and copies it across", async ({
  office,
}) => {
  const [ann, , , dee] = await threeTrustees(office, { Dee: "editor" });
  await office.sync(dee, ann);
  for (const laptop of [ann, dee]) await laptop.disconnect();
  await office.insert(dee, 0, "Written on the train. ");
  const { dossier: to } = await office.ask(ann, "move", {});
  await office.sync(dee, ann);
  await office.ask(dee, "follow", { to });

  const page = await office.browse(dee);
  await page.locator(`.cards a[href*="${to}"]`).click();
  const banner = page.getByRole("region", { name: "About the move" });
  await expect(banner).toContainText("Written on the train.");
  await press(page, "Copy the missed work here");
  await expect(page.getByRole("link", { name: `${DOCUMENT} (missed the move)` })).toBeVisible();
  await press(page, "Dismiss");
  await expect(banner).toBeHidden();
});

test("an editor who joins the dossier of a removed mover is asked whether to trust him", async ({
  office,
}) => {
  const [ann, ben, , dee] = await threeTrustees(office, { Dee: "editor" });
  const { dossier: to } = await office.ask(ben, "move", { without: [ann.key] });
  await office.ask(ann, "revoke", { who: ben.key });
  await office.sync(dee, ann);
  office.dossier = to;
  const { ticket } = await office.ask(ben, "ticket");
  await dee.ask("join", { ticket });

  const page = await office.browse(dee);
  await page.locator(`.cards a[href*="${to}"]`).click();
  const banner = page.getByRole("region", { name: "About the move" });
  await expect(banner).toContainText("are not passed on");
  await press(page, "Trust them with my exhibits");
  await expect(banner).not.toContainText("are not passed on");
});
