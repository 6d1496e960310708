import { expect } from "@playwright/test";
import { agree, dialog, manage, press, test, visit } from "./support/office";

test("only an admin renames, and everyone finds the change in the history", async ({ office }) => {
  const [ann, dee] = await office.found("Text.", { Dee: "editor" });
  const [anns, dees] = [await office.open(ann), await office.open(dee)];
  await visit(dees, "People");
  await expect(dees.getByRole("button", { name: "Fingerprint of Dee" })).toBeVisible();
  await expect(dees.getByRole("button", { name: /^Manage/ })).toHaveCount(0);

  await manage(anns, "Dee", "Rename…");
  await anns.getByLabel("Name in this dossier").fill("Deirdre");
  await agree(anns, "Rename");
  await expect(dees.getByRole("list", { name: "Permission history" })).toContainText(
    `Ann named ${dee.key.slice(0, 8)} “Deirdre”, in place of “Dee”`,
  );
});

test("a name that looks like another is flagged when chosen, and wherever it shows", async ({
  office,
}) => {
  const [ann, mal] = await office.found("Some text.", { Mal: "editor" });
  const page = await office.open(ann);
  await manage(page, "Mal", "Rename…");
  await page.getByLabel("Name in this dossier").fill("Аnn");
  await expect(dialog(page)).toContainText(`could be mistaken for Ann ${ann.key.slice(0, 8)}`);
  await agree(page, "Rename");
  await expect(page.getByRole("list", { name: "People" }).getByText("Similar name")).toHaveCount(2);

  const [{ id: document }] = await office.ask(mal, "documents");
  const comment = { document, operations: 1e9, from: 0, to: 4, text: "Publish it." };
  await office.ask(mal, "comments", { comment });
  await office.open(mal);
  await visit(page, "Harbour story");
  await press(page, /^Comments/);
  const start = mal.key.slice(0, 8);
  await expect(page.locator(".remark")).toContainText(`Аnn ${start} Similar name`);
  await expect(page.locator(".caret")).toHaveAttribute("data-name", `⚠ Аnn (${start})`);
});

test("an admin who invites or promotes sees the fingerprint on the other's first page", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  const ben = await office.laptop("Ben");
  await ben.ask("identity", { name: "Ben" });
  const words = (await (await office.browse(ben)).locator(".fingerprint").textContent())!;
  expect(words.trim().split(" ")).toHaveLength(12);

  const page = await office.open(ann);
  await visit(page, "People");
  await press(page, "Invite…");
  await page.getByLabel("Their name").fill("Ben");
  await page.getByLabel("Their key").fill(ben.key);
  await expect(dialog(page).locator(".fingerprint")).toHaveText(words);
  await press(page, "Invite");
  await press(page, "Done");
  await manage(page, "Ben", "Change role…");
  await page.getByLabel("Admin").check();
  await expect(dialog(page)).toContainText("This makes Ben an admin");
  await expect(dialog(page).locator(".fingerprint")).toHaveText(words);
});
