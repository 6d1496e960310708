import { expect } from "@playwright/test";
import { press, sheet, test, visit } from "./support/office";

const PASSPHRASE = "pier gull rope lantern";

test("a passphrase is offered, and is then needed after every start", async ({ office }) => {
  const [ann] = await office.found("The port sold the pier.");
  const page = await office.browse(ann);
  await press(page, "Set a passphrase…");
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  await page.getByLabel("The same again").fill(PASSPHRASE);
  await press(page, "Set it");
  await expect(page.locator(".recovery-phrase li")).toHaveCount(36, { timeout: 30_000 });
  const phrase = await page.locator(".recovery-phrase").innerText();
  await page.keyboard.press("Escape");
  await press(page, "Show the recovery phrase again");
  expect(await page.locator(".recovery-phrase").innerText()).toBe(phrase);
  await press(page, "I have written it down");
  await expect(page.getByText("Show the recovery phrase again")).toHaveCount(0);

  // A service is started like this, and has no terminal at which to ask.
  await ann.kill();
  await ann.upLocked("--no-open");
  await expect(ann.ask("dossiers")).rejects.toThrow("sealed");
  // Knowing the passphrase is enough to be let in.
  await page.evaluate(() => localStorage.clear());
  await page.reload();
  await page.getByLabel("Passphrase").fill("pier gull rope");
  await press(page, "Unlock");
  await expect(page.getByRole("alert")).toContainText("not the passphrase", { timeout: 30_000 });
  await page.getByLabel("Passphrase").fill(PASSPHRASE);
  await press(page, "Unlock");
  await page.locator(".cards a").first().click({ timeout: 30_000 });
  await expect(sheet(page)).toHaveText("The port sold the pier.");
});

test("the page does not stay locked if the peer is slow to open the home", async ({ office }) => {
  const [ann] = await office.found("The port sold the pier.");
  const page = await office.browse(ann);
  await press(page, "Set a passphrase…");
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  await page.getByLabel("The same again").fill(PASSPHRASE);
  await press(page, "Set it");
  await expect(page.locator(".recovery-phrase li")).toHaveCount(36, { timeout: 30_000 });
  await ann.kill();
  await ann.upLocked();
  await page.reload();
  await page.getByLabel("Passphrase").fill(PASSPHRASE);

  const json = { kind: "sealed", cause: "this home is sealed", hint: "" };
  await page.route("**/api/identity", (it) => it.fulfill({ status: 423, json }), { times: 1 });
  await press(page, "Unlock");
  await expect(page.locator(".cards a").first()).toBeVisible({ timeout: 30_000 });
});

test("the keychain is offered too, and says how strong it is", async ({ office }) => {
  const [ann] = await office.found("The port sold the pier.");
  const page = await office.browse(ann);
  // Using it here would write to the keychain of whoever runs the tests, so the CLI's tests do that.
  await press(page, "Use this computer’s keychain…");
  await expect(page.getByRole("dialog")).toContainText("password of your login");
  await expect(page.getByLabel("New passphrase")).toHaveCount(0);
});

test("a phrase that was not written down is asked for after a reload, and old backups are warned of", async ({
  office,
}) => {
  const [ann] = await office.found("The port sold the pier.");
  await ann.ask("seal", { passphrase: PASSPHRASE });
  const page = await office.browse(ann);
  const warning = page.getByText("You have not said that your recovery phrase is written down");
  await expect(warning).toBeVisible();
  await press(page, "Make a new phrase…");
  for (const label of ["Present passphrase", "New passphrase", "The same again"])
    await page.getByLabel(label).fill(PASSPHRASE);
  await press(page, "Set it");
  await expect(page.locator(".recovery-phrase li")).toHaveCount(36, { timeout: 30_000 });
  await press(page, "I have written it down");
  await expect(warning).toHaveCount(0);
  await page.reload();
  await expect(page.locator(".cards a")).toBeVisible();
  await expect(warning).toHaveCount(0);

  await page.locator(".cards a").first().click();
  await visit(page, "People");
  const alert = page.getByText("from before it was last sealed hold your key");
  await expect(alert).toBeVisible();
  await press(page, "None got out…");
  await page.getByRole("dialog").getByRole("button", { name: "None got out" }).click();
  await expect(alert).toHaveCount(0);
});
