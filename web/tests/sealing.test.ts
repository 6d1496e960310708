import { expect } from "@playwright/test";
import { press, sheet, test } from "./support/office";

const PASSPHRASE = "pier gull rope lantern";

test("a passphrase is offered, and is then needed after every start", async ({ office }) => {
  const [ann] = await office.found("The port sold the pier.");
  const page = await office.browse(ann);
  await press(page, "Set a passphrase…");
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  await page.getByLabel("The same again").fill(PASSPHRASE);
  await press(page, "Set it");
  await expect(page.locator(".recovery-phrase li")).toHaveCount(24, { timeout: 30_000 });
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
  await expect(page.locator(".recovery-phrase li")).toHaveCount(24, { timeout: 30_000 });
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
