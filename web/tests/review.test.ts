// What waits for a person: collisions to settle, and excluded work to restore or dismiss.

import { expect, type Page } from "@playwright/test";
import { DOCUMENT, type Office, press, sheet, test, visit } from "./support/office";

const panel = (page: Page) => page.getByRole("complementary", { name: "Collisions" });
const use = (page: Page, wording: string) =>
  panel(page).getByRole("group").filter({ hasText: wording }).getByRole("button").click();

/** Offline, Ann types 500 over the 400, and Ben rubs it out and types 900. Then they sync. */
async function collide(office: Office) {
  const [ann, ben] = await office.found("It cost 400 pounds.", { Ben: "editor" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await ann.disconnect();
  for (const page of [anns, bens])
    for (const _ of " pounds.") await page.keyboard.press("ArrowLeft");
  for (const _ of "400") await anns.keyboard.press("Shift+ArrowLeft");
  await anns.keyboard.type("500");
  for (const _ of "400") await bens.keyboard.press("Backspace");
  await bens.keyboard.type("900");
  await expect.poll(() => office.text(ann)).toBe("It cost 500 pounds.");
  await expect.poll(() => office.text(ben)).toBe("It cost 900 pounds.");
  await office.sync(ann, ben);
  for (const page of [anns, bens]) await expect(panel(page)).toBeVisible();
  return { ann, ben, anns, bens };
}

test("concurrent replacements are marked for both, and one step settles them", async ({
  office,
}) => {
  const { ann, anns, bens } = await collide(office);
  for (const page of [anns, bens]) {
    await expect(page.locator(".collided").first()).toHaveText(/^(500900|900500)$/);
    await expect(page.getByRole("link", { name: DOCUMENT })).toContainText("to settle");
    await expect(sheet(page)).toBeFocused();
  }
  await expect(bens.getByRole("group", { name: "As Ann had it" })).toContainText("cost 500 pounds");
  await expect(bens.getByRole("group", { name: "As you had it" })).toContainText("cost 900 pounds");

  await use(bens, "500");
  await expect.poll(() => office.text(ann)).toBe("It cost 500 pounds.");
  for (const page of [anns, bens]) {
    await expect(panel(page)).toBeHidden();
    await expect(page.locator(".collided")).toHaveCount(0);
  }
});

for (const [change, position, keys, wording] of [
  ["changes its last digit", 11, ["Backspace", "9"], "409"],
  ["adds a nought", 11, ["0"], "4000"],
  ["drops a nought", 10, ["Backspace"], "40"],
  ["rubs it all out, and types another", 11, [...Array(3).fill("Backspace"), "7", "5"], "75"],
] as const) {
  test(`one changes a figure's first digit, and another ${change}`, async ({ office }) => {
    const [ann, ben] = await office.found("It cost 400 pounds.", { Ben: "editor" });
    const [anns, bens] = [await office.open(ann), await office.open(ben)];
    await ann.disconnect();
    const pressAt = async (page: Page, position: number, keys: readonly string[]) => {
      for (const key of ["Home", ...Array(position).fill("ArrowRight"), ...keys])
        await page.keyboard.press(key);
    };
    await pressAt(anns, 8, ["Delete", "5"]);
    await pressAt(bens, position, keys);
    await expect.poll(() => office.text(ann)).toBe("It cost 500 pounds.");
    await expect.poll(() => office.text(ben)).toBe(`It cost ${wording} pounds.`);
    await office.sync(ann, ben);

    await expect(bens.getByRole("group", { name: "As Ann had it" })).toContainText("cost 500 p");
    await use(bens, `cost ${wording} pounds`);
    await expect.poll(() => office.text(ann)).toBe(`It cost ${wording} pounds.`);
    await expect(panel(anns)).toBeHidden();
  });
}

test("opposite choices made offline are put to both again", async ({ office }) => {
  const { ann, ben, anns, bens } = await collide(office);
  await ann.disconnect();
  await use(anns, "900");
  await use(bens, "500");
  for (const page of [anns, bens]) await expect(panel(page)).toBeHidden();
  await office.sync(ann, ben);

  await expect(panel(bens)).toContainText("It now reads");
  await use(anns, "500");
  await expect(sheet(bens)).toHaveText("It cost 500 pounds.");
  await expect(panel(bens)).toBeHidden();
});

test("an excluded replacement is restored whole, and the count of passages falls", async ({
  office,
}) => {
  const [ann, ben, dee] = await office.found("It cost 400 pounds.", {
    Ben: "editor",
    Dee: "editor",
  });
  const page = await office.open(ben);
  await ann.disconnect();
  await office.ask(dee, "edit", { document: DOCUMENT, at: 8, delete: 3, insert: "900" });
  for (const [at, letter] of [..."Hm. "].entries()) await office.insert(dee, at, letter);
  await office.sync(ben, dee);
  await office.ask(ann, "revoke", { who: dee.key });
  await office.sync(ben, ann);

  const link = page.getByRole("link", { name: "Excluded work" });
  await expect(link).toHaveText("Excluded work 2 passages");
  await visit(page, "Read what went");
  await expect(page.locator(".card").last()).toContainText(/replaced this.*cost 400900 pounds/);
  await press(page, "Restore");
  await expect.poll(() => office.text(ann)).toBe("It cost 900 pounds.");
  await expect(link).toHaveText("Excluded work 1 passage");
  await expect(page.locator(".card")).toHaveCount(1);

  await press(page, "Dismiss");
  await expect(link).toHaveText("Excluded work");
  await page.reload();
  await page.getByText("1 passage dismissed").click();
  await press(page, "Restore");
  await expect.poll(() => office.text(ann)).toBe("Hm. It cost 900 pounds.");
});

test("someone whose replacement was not yet saved is told that a colleague's crossed it", async ({
  office,
}) => {
  const [ann, ben] = await office.found("It cost 400", { Ben: "editor" });
  const page = await office.open(ben);
  await page.route("**/api/identity", (route) => route.abort());
  await ben.kill();
  for (const _ of "400") await page.keyboard.press("Backspace");
  await page.keyboard.type("900");
  await office.ask(ann, "edit", { document: DOCUMENT, at: 8, delete: 3, insert: "500" });
  await ben.up();
  await office.sync(ben, ann);
  await page.unrouteAll();

  await expect.poll(() => office.text(ann)).toMatch(/^It cost (500900|900500)$/);
  await expect(page.locator(".notice")).toContainText("A colleague replaced the same words as you");
});
