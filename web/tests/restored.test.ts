// What the editor says and asks on a home that was put back from a backup.

import { cpSync, rmSync } from "node:fs";
import { expect } from "@playwright/test";
import { people, photograph, threeTrustees } from "./support/council";
import type { Laptop } from "./support/laptop";
import { agree, dialog, manage, press, test, visit } from "./support/office";

async function restore(laptop: Laptop) {
  const backup = `${laptop.home}.backup`;
  await laptop.kill("SIGTERM");
  cpSync(laptop.home, backup, { recursive: true });
  rmSync(laptop.home, { recursive: true });
  cpSync(backup, laptop.home, { recursive: true });
  await laptop.up();
}

test("a restored home says whom it waits for, and one button sends its work", async ({
  office,
}) => {
  const [ann, ben, cy] = await office.found("The tide", { Ben: "editor", Cy: "editor" });
  await cy.kill();
  await restore(ann);
  const anns = await office.open(ann);
  const banner = anns.getByRole("region", { name: "Your work is held back" });
  await expect(banner).toContainText("waiting to hear from two colleagues");
  await expect(banner.getByRole("button")).toHaveCount(0);
  await office.insert(ann, 0, "New. ");
  await expect(office.sync(ann, ben)).rejects.toThrow("was sent nothing");
  await expect(banner).toContainText("one more colleague (Cy)");
  await expect(banner).toContainText(/Do you know that Ben.* is still a member/);
  await visit(anns, "Sync");
  await photograph(anns);
  expect(await office.text(ben)).toBe("The tide");

  await press(anns, "Yes, send my work");
  await expect(banner).toBeHidden();
  await expect.poll(() => office.text(ben)).toBe("New. The tide");
});

test("a restored trustee can vote out the trustee whom he cannot hear", async ({ office }) => {
  const [ann, ben, cat] = await threeTrustees(office);
  await ann.kill();
  await restore(ben);
  await office.sync(ben, cat);
  const bens = await office.open(ben);
  await visit(bens, "People");
  await manage(bens, "Ann", "Vote out…");
  await expect(dialog(bens)).toContainText("It has yet to sync with Ann");
  await expect(dialog(bens).getByRole("button", { name: "Vote them out" })).toBeDisabled();
  await dialog(bens).getByLabel("Vote without them").check();
  await photograph(bens);
  await agree(bens, "Vote them out");
  await expect(people(bens)).toContainText("Removed, not yet final");
});
