// One person on several computers, a team from a spreadsheet, and a leaver.

import { expect, type Page } from "@playwright/test";
import { people, photograph } from "./support/council";
import type { Laptop } from "./support/laptop";
import { agree, dialog, manage, press, sheet, test, visit } from "./support/office";

const PASSPHRASE = "four unrelated plain words";

const choose = (page: Page, label: string, name: string, text: string) =>
  dialog(page)
    .getByLabel(label)
    .setInputFiles({ name, mimeType: "text/plain", buffer: Buffer.from(text) });

const standings = async (viewer: Laptop, dossier: string, keys: string[]) => {
  const { members, removed } = await viewer.ask(`dossiers/${dossier}/members`);
  return keys.map((key) => members[key] ?? removed[key]);
};

test("a card is made and granted, a computer is linked, and the first is lost", async ({
  office,
}) => {
  const [ann, dee] = await office.found("The tide", { Dee: "editor" });
  const [hers, admins] = [await office.browse(dee), await office.browse(ann)];
  await press(hers, "Set up a card…");
  await press(hers, "Make my card");
  const phrase = await dialog(hers).locator(".fingerprint").innerText();
  await photograph(hers);
  await agree(hers, "I have written them down");
  const computers = hers.getByRole("region", { name: "Your computers" });
  await expect(computers).toContainText("give your card to an admin");
  await computers.scrollIntoViewIfNeeded();
  await photograph(hers);
  const { card, fingerprint, keys } = await dee.ask("device");

  await press(admins, "Add a colleague’s computers…");
  await admins.getByLabel("Their card").fill(card);
  await press(admins, "Continue");
  await expect(dialog(admins)).toContainText(fingerprint);
  await press(admins, "Let them in");
  await agree(admins, "Done");
  await admins.getByLabel("Be a steward").check();
  await office.sync(dee, ann);

  const desktop = await office.browse(await office.laptop("Desktop"));
  await press(desktop, "Link this computer…");
  await desktop.getByLabel("Device phrase").fill(phrase);
  await desktop.getByLabel("The address of").fill((await dee.ask("identity")).peer);
  for (const label of ["New passphrase", "The same again"])
    await desktop.getByLabel(label).fill(PASSPHRASE);
  await photograph(desktop);
  await press(desktop, "Link");
  await expect(desktop.getByRole("heading", { name: "Tideline is locked" })).toBeVisible();
  await desktop.getByLabel("Passphrase").fill(PASSPHRASE);
  await press(desktop, "Unlock");
  await desktop.locator(".cards a").first().click();
  await expect(sheet(desktop)).toHaveText("The tide");

  await admins.locator(".cards a").first().click();
  await visit(admins, "People");
  await expect(people(admins).getByRole("listitem")).toHaveText([/Ann/, /Dee.*Editor · 3 keys/]);
  await expect(people(admins).locator(".warning")).toHaveCount(0);

  await press(hers, "Report device 2 lost");
  await hers.getByLabel("Device phrase").fill(phrase);
  await press(hers, "Report it lost");
  await expect(dialog(hers).getByRole("status")).toContainText("It is out of");
  await photograph(hers);
  const all = keys.map(({ key }: { key: string }) => key);
  await expect
    .poll(() => standings(ann, office.dossier, all))
    .toEqual(["editor", "final", "editor"]);
  await manage(admins, "Dee", "Computers…");
  await expect(dialog(admins).getByRole("listitem")).toHaveText([/Editor/, /Removed/, /Editor/]);
  await photograph(admins);
  await agree(admins, "Done");
  await manage(admins, "Dee", "Remove…");
  await expect(dialog(admins).locator(".gist")).toContainText("Dee is an editor");
  await photograph(admins);
  await agree(admins, "Remove");
  expect(await standings(ann, office.dossier, all)).toEqual(["final", "final", "final"]);
});

test("a team comes from a spreadsheet, and two clerks remove one of it", async ({ office }) => {
  const [ann] = await office.found("Text.");
  const [zoe, bo, desk] = await Promise.all(["Zoe", "Bo", "Desk"].map((it) => office.laptop(it)));
  const { card, keys } = await zoe.ask("device/setup", {});
  const staff = `\ufeffName;Card;Team\r\nAnn;${ann.key};desk\r\n;;\r\nZoë;${card};courts\r\nBo;${bo.key};courts\r\n`;
  const page = await office.browse(ann);
  await press(page, "Let in a team…");
  await page.getByRole("textbox", { name: "Team" }).fill("Courts");
  await dialog(page).getByLabel("The harbour sale").check();
  await choose(page, "List of staff", "bad.csv", staff.replace(bo.key, "1.2E+63"));
  await press(page, "Preview");
  await expect(dialog(page).getByRole("alert")).toContainText("row 5: what Bo has");
  await photograph(page);
  await choose(page, "List of staff", "staff.csv", staff);
  await press(page, "Preview");
  await expect(dialog(page).getByRole("status")).toHaveText("2 people into 1 dossier.");
  await photograph(page);
  await press(page, "Let them in as editors");
  await expect(dialog(page)).toContainText("Signed and saved.");
  await photograph(page);
  await agree(page, "Done");

  const offices = [(await desk.ask("identity")).peer];
  const cooperative = JSON.stringify({ clerks: [ann.key, bo.key], offices });
  await desk.ask("office", { cooperative, staff });
  await bo.ask("steward", { cooperative });
  await page.getByLabel("Be a steward").check();
  await press(page, "Clerks and offices…");
  await choose(page, "The cooperative’s file", "cooperative.json", cooperative);
  await photograph(page);
  await agree(page, "Save");
  await bo.ask("offboard", { who: card });
  await press(page, "Remove a leaver…");
  await page.getByLabel("Their card").fill(card);
  await press(page, "Continue");
  await expect(dialog(page)).toContainText("1 clerk signed so far.");
  await photograph(page);
  await press(page, "Sign that they have left");
  const all = keys.map(({ key }: { key: string }) => key);
  await expect.poll(() => standings(ann, office.dossier, all)).toEqual(["final", "final", "final"]);
  await expect
    .poll(async () => (await bo.ask("offboard", { who: card, report: true })).done)
    .toBe(true);
  await press(page, "Check again");
  await expect(dialog(page).getByRole("status")).toHaveText(
    "Done. They are out of 1 dossier for good.",
  );
  await photograph(page);
  await agree(page, "Done");
  await press(page, "Who is where…");
  await expect(dialog(page).getByRole("listitem")).toHaveCount(2);
  await photograph(page);
  await agree(page, "Done");
  await page.getByRole("region", { name: "Your cooperative" }).scrollIntoViewIfNeeded();
  await photograph(page);
});
