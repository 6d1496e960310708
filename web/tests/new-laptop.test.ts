// Dossiers follow the person: back to a new computer, and later as offers.

import { expect } from "@playwright/test";
import { photograph } from "./support/council";
import type { Laptop } from "./support/laptop";
import { dialog, press, sheet, test } from "./support/office";

const PASSPHRASE = "four unrelated plain words";

async function share(host: Laptop, name: string, guest: Laptop) {
  const { dossier } = await host.ask("dossiers", { name });
  await host.ask(`dossiers/${dossier}/grant`, { who: guest.key, name: guest.name, role: "editor" });
}

test("a phrase and an address bring every dossier back", async ({ office }) => {
  const [ann, dee] = await office.found("The tide is out.", { Dee: "editor" });
  await share(ann, "The pier", dee);
  const { phrase } = await dee.ask("seal", { passphrase: PASSPHRASE });
  await dee.kill();

  const fresh = await office.laptop("New");
  const page = await office.browse(fresh);
  await photograph(page);
  await press(page, "Use a recovery phrase…");
  await page.getByLabel("Recovery phrase").fill(phrase);
  for (const label of ["New passphrase", "The same again"])
    await page.getByLabel(label).fill(PASSPHRASE);
  const { peer } = await ann.ask("identity");
  await page.getByLabel("A colleague’s address").fill(peer.slice(0, -9));
  await press(page, "Bring them back");
  await expect(dialog(page)).toContainText("not the whole address");
  await photograph(page);
  await page.getByLabel("A colleague’s address").fill(peer);
  await press(page, "Bring them back");
  await expect(page.getByRole("heading", { name: "Tideline is locked" })).toBeVisible();
  await page.getByLabel("Passphrase").fill(PASSPHRASE);
  await press(page, "Unlock");
  await expect(page.getByRole("heading", { name: "Hello, Dee" })).toBeVisible();
  const dossiers = page.locator(".cards a");
  await expect(dossiers).toHaveCount(2);

  await dossiers.filter({ hasText: "The harbour sale" }).click();
  await expect(sheet(page)).toHaveText("The tide is out.");
});

test("what a colleague shares later is offered, and comes only once it is accepted", async ({
  office,
}) => {
  const [ann, dee] = await office.found("Text.", { Dee: "editor" });
  const page = await office.browse(dee);
  await press(page, "Fetch all from a colleague");
  await page.getByLabel("Their address").fill((await ann.ask("identity")).peer);
  await press(page, "Fetch");
  await expect(dialog(page)).toContainText("You have 1 dossier from them.");
  await press(page, "Done");
  await dee.ask("network", { roaming: true });
  for (const name of ["The pier", "The harbour sale"]) await share(ann, name, dee);

  const offers = page.getByRole("region", { name: "Offers" });
  await expect(offers.getByRole("listitem")).toHaveCount(2);
  await expect(offers).toContainText("One of yours has this name");
  await photograph(page);
  expect(await dee.ask("dossiers")).toHaveLength(1);
  await press(page, "Decline The harbour sale");
  await expect(offers.getByRole("listitem")).toHaveCount(1);
  await press(page, "Accept The pier");
  await expect(page.locator(".cards a")).toHaveCount(2);
  await expect(offers).toBeHidden();
});
