import { expect } from "@playwright/test";
import { dialog, manage, press, test, visit } from "./support/office";

const RELAY = "http://127.0.0.1:9/";

test("an admin adds and removes a hub, and everyone sees the list", async ({ office }) => {
  const [ann, dee] = await office.found("Text.", { Dee: "editor" });
  const [anns, dees] = [await office.open(ann), await office.open(dee)];
  for (const page of [anns, dees]) await visit(page, "Sync");
  const deesHubs = dees.getByRole("region", { name: "Hubs" });
  await expect(deesHubs).toContainText("This dossier has none.");

  await press(anns, "Add a hub…");
  await anns.getByLabel("Address of the hub").fill(`hub3${"0".repeat(100)}@127.0.0.1:9`);
  await press(anns, "Add the hub");
  await expect(dialog(anns).getByRole("alert")).toContainText("whole address");
  await anns.getByLabel("Address of the hub").fill(RELAY);
  await press(anns, "Add the hub");
  await expect(deesHubs).toContainText(RELAY);
  await expect(deesHubs.getByRole("button")).toHaveCount(0);

  await press(anns, `Remove the hub at ${RELAY}`);
  await expect(dialog(anns)).toContainText("It is the only hub");
  await press(anns, "Remove the hub");
  await expect(deesHubs).toContainText("This dossier has none.");
});

test("an invitation warns of having no hub, and carries one once it is added", async ({
  office,
}) => {
  const [ann] = await office.found("Text.", { Dee: "editor" });
  const page = await office.open(ann);
  await manage(page, "Dee", "Show the invitation");
  await expect(dialog(page)).toContainText("This dossier has no hub");
  await press(page, "Add a hub…");
  await page.getByLabel("Address of the hub").fill(RELAY);
  await press(page, "Add the hub");
  await expect(dialog(page).locator("code")).toContainText(Buffer.from(RELAY).toString("hex"));
  await expect(dialog(page)).not.toContainText("no hub");
});
