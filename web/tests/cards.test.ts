// What People and its dialogs say after thefts, duels and votes, and where their buttons lead.

import { expect } from "@playwright/test";
import {
  expectSituation,
  photograph,
  situations,
  takeStep,
  threeTrustees,
} from "./support/council";
import { agree, dialog, manage, press, test, visit } from "./support/office";

test("with two of three trustees out, the step is to move", async ({ office }) => {
  const [ann, ben, cat] = await threeTrustees(office);
  for (const { key } of [ben, cat]) await office.ask(ann, "revoke", { who: key });
  const page = await office.open(ann);
  await visit(page, "People");
  await expectSituation(page, /^Ben is locked out.*an admin should move the work/);
  await expect(page.getByRole("main")).not.toContainText("need do nothing");
  await situations(page).getByRole("button", { name: "Move to a new dossier…" }).first().click();
  await expect(dialog(page)).toContainText("could still get back into this dossier");
});

test("those whom a thief removed or demoted can be left as they are", async ({ office }) => {
  const roles = { Rob: "admin", Fay: "editor", Joe: "editor" };
  const [ann, rob, fay, joe] = await office.found("Text.", roles);
  const { op: since } = await office.ask(rob, "revoke", { who: fay.key });
  await office.ask(rob, "grant", { who: joe.key, role: "reader" });
  await office.sync(rob, ann);
  await office.ask(ann, "revoke", { who: rob.key, since });
  const page = await office.open(ann);
  await visit(page, "People");
  await expectSituation(page, "An admin must decide whether Fay should stay");
  for (const left of [1, 0]) {
    await takeStep(page, "Let them stay");
    await expect(situations(page)).toHaveCount(left);
  }
  const { members } = await office.ask(ann, "members");
  expect([members[fay.key], members[joe.key]]).toEqual(["editor", "editor"]);
});

test("a duel of demotions is called that, and says on whose authority it ended", async ({
  office,
}) => {
  const [ann, ben, eli] = await office.found("Text.", { Ben: "admin", Eli: "admin" });
  for (const laptop of [ann, ben, eli]) await laptop.disconnect();
  await office.ask(ben, "grant", { who: eli.key, role: "editor" });
  await office.ask(eli, "grant", { who: ben.key, role: "editor" });
  for (const laptop of [ben, eli]) await office.sync(laptop, ann);
  const page = await office.open(ann);
  await visit(page, "People");
  const duel = page.locator(".duel");
  await expect(duel).toContainText(/They demoted each other.*Ben’s side is the more senior/);

  const deeds = await office.ask(ann, "permissions");
  const [bens] = deeds.filter((it: any) => it.kind === "revoke" && it.author.key === ben.key);
  await office.ask(ann, "revoke", { who: ben.key, since: bens.id });
  await expect(duel).toContainText("Eli wins because Ann, who is senior to Ben, took that side");
  await duel.scrollIntoViewIfNeeded();
  await photograph(page);
});

test("a removal from all dossiers says where it is not final", async ({ office }) => {
  const [ann, , cat] = await threeTrustees(office);
  const page = await office.open(ann);
  const { dossier } = await ann.ask("dossiers", { name: "Other" });
  await ann.ask(`dossiers/${dossier}/grant`, { who: cat.key, role: "editor" });
  await manage(page, "Cat", "Remove from all dossiers…");
  await agree(page, "Remove from 2 dossiers");
  await expect(page.getByRole("status", { name: "Notices" })).toContainText(
    /Cat is out of “Other”\. In “The harbour sale” the removal is not final\..*must vote/,
  );
});

test("a dialog names its dossier, and closes when another is shown", async ({ office }) => {
  const [ann] = await office.found("Text.", { Dee: "editor" });
  const page = await office.open(ann);
  const { dossier } = await ann.ask("dossiers", { name: "Other" });
  for (const id of [dossier, office.dossier]) {
    await page.evaluate((id) => location.assign(`#/${id}/people`), id);
    await expect(page.locator(".dossier-name")).toHaveText(id === dossier ? "Other" : /harbour/);
  }
  await press(page, "Manage Dee");
  await press(page, "Remove…");
  await expect(dialog(page)).toContainText("In “The harbour sale”");
  await page.goBack();
  await expect(page.locator(".dossier-name")).toHaveText("Other");
  await expect(dialog(page)).toBeHidden();
});
