import { expect } from "@playwright/test";
import { photograph } from "./support/council";
import { agree, dialog, manage, test } from "./support/office";

test("a replaced key is invited again only after a warning, and as what it was", async ({
  office,
}) => {
  const [ann, rob] = await office.found("Text.", { Rob: "reader" });
  await office.ask(ann, "replace-key", { who: rob.key, key: (await office.laptop("New")).key });
  const page = await office.open(ann);
  await manage(page, "Rob (old key)", "Invite again…");
  await expect(dialog(page)).toContainText("may be on a lost or stolen laptop");
  await expect(dialog(page).getByRole("radio", { name: "Reader" })).toBeChecked();
  await expect(dialog(page).getByRole("button", { name: "Let them in" })).toBeDisabled();
  await photograph(page);
  await dialog(page).getByRole("checkbox", { name: "Let this key back in" }).check();
  await dialog(page).getByRole("button", { name: "Let them in" }).click();
  await expect(dialog(page)).toContainText("Send this to Rob");
  await agree(page, "Done");
  expect((await office.ask(ann, "members")).members[rob.key]).toBe("reader");
});
