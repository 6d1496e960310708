import { expect } from "@playwright/test";
import { dice } from "./support/dice";
import { saved } from "./support/formatted";
import { inputMethod, press, sheet, shown, test, truth, visit } from "./support/office";

test("two people type at once in any script, and every keystroke is one operation", async ({
  office,
}) => {
  const [ann, ben] = await office.found("🌊 A: \n🌊 B: ", { Ben: "editor" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await anns.keyboard.press("Control+Home");
  await anns.keyboard.press("End");
  const before = (await office.ask(ann, "status")).operations;

  const [hers, his] = [
    "cafe\u0301 👩‍👩‍👧 שלום 𝒳 and more words",
    "مرحبا 🦀🦀 n\u0303 naïve, and so on",
  ];
  await Promise.all([anns.keyboard.type(hers), bens.keyboard.type(his)]);
  await Promise.all([anns.keyboard.type("🐚"), bens.keyboard.type("🐚")]);
  await Promise.all([anns.keyboard.press("Backspace"), bens.keyboard.press("Backspace")]);

  const expected = `🌊 A: ${hers}\n🌊 B: ${his}`;
  for (const page of [anns, bens]) await expect.poll(() => shown(page)).toBe(expected);
  for (const laptop of [ann, ben]) await expect.poll(() => office.text(laptop)).toBe(expected);
  // A peer also signs notes of what its user had seen, which are no keystrokes.
  const keystrokes = async () => {
    const log = await (await ann.request(`dossiers/${office.dossier}/log`)).text();
    const lines = log.trim().split("\n").slice(before);
    const asked = lines.map((line) => office.ask(ann, `operations/${JSON.parse(line).id}`));
    return (await Promise.all(asked)).filter(({ note }) => !note).length;
  };
  await expect.poll(keystrokes).toBe([...hers, ...his].length + 4);
  await expect(anns.locator(".caret")).toHaveAttribute("data-name", "Ben");
  await press(anns, "Authors");
  await expect(anns.locator('.written[title^="Ben wrote"]').last()).toContainText("and so on");
});

test("an input method composes undisturbed while a colleague types on the same line", async ({
  office,
}) => {
  const [ann, ben] = await office.found("start ", { Ben: "editor" });
  const page = await office.open(ann);
  const method = await inputMethod(page);
  for (const [round, text] of ["う", "うし", "うしお"].entries()) {
    await method.compose(text);
    await office.insert(ben, 0, "😀");
    await expect.poll(() => shown(page)).toBe(`${"😀".repeat(round + 1)}start ${text}`);
  }
  await method.commit("潮");
  await page.keyboard.type("!");
  await expect.poll(() => office.text(ben)).toBe("😀😀😀start 潮!");
  expect(await shown(page)).toBe("😀😀😀start 潮!");
});

test("undo takes back one's own edits and nobody else's", async ({ office }) => {
  const [ann, ben] = await office.found("Tide: ", { Ben: "editor" });
  const page = await office.open(ann);
  await page.keyboard.insertText("high");
  await expect.poll(() => office.text(ben)).toBe("Tide: high");
  await office.insert(ben, 8, "[ben]");
  await expect(sheet(page)).toHaveText("Tide: hi[ben]gh");
  await page.keyboard.press("Control+z");
  await expect.poll(() => office.text(ben)).toBe("Tide: [ben]");
});

test("work done offline is provisional, and merges on return", async ({ office }) => {
  const [ann, ben] = await office.found("Notes.", { Ben: "editor" });
  const page = await office.open(ben);
  await ben.disconnect();
  await page.keyboard.type(" From the field.");
  await office.insert(ann, 0, "Desk. ");
  await expect(truth(page)).toHaveText(
    "Saved · only on this computer · provisional until 1 more admin has seen it",
  );
  await expect(page.locator(".only-here")).toHaveText(" From the field.");

  await office.sync(ben, ann);
  await expect(sheet(page)).toHaveText("Desk. Notes. From the field.");
  await expect(truth(page)).toHaveText("Saved · held by 1 colleague");
  await expect(page.locator(".provisional")).toHaveCount(0);
  await ben.disconnect();
  await page.reload();
  await expect(truth(page)).toHaveText("Saved · held by 1 colleague");
});

test("two windows on one peer, and a colleague, edit the same few words at random and agree", async ({
  office,
}) => {
  const [ann, ben] = await office.found("🌊 one 𝒳 two\nthree", { Ben: "editor" });
  const pages = [await office.open(ann), await office.open(ann), await office.open(ben)];
  const keys = [
    "ArrowLeft",
    "Backspace",
    "Home",
    "Enter",
    "Delete",
    "Control+z",
    "Shift+ArrowRight",
    "End",
  ];
  await Promise.all(
    pages.map(async ({ keyboard }, seed) => {
      const roll = dice(seed + 1);
      for (let stroke = 0; stroke < 60; stroke++) {
        await (roll(2)
          ? keyboard.type(["a", "🦀", "é"][roll(3)])
          : keyboard.press(keys[roll(keys.length)]));
      }
    }),
  );
  const texts = () => Promise.all([...pages.map(shown), office.text(ann), office.text(ben)]);
  await expect.poll(async () => new Set(await texts()).size).toBe(1);
});

test("a word being composed is not doubled by a colleague's typing on either side of it", async ({
  office,
}) => {
  const [ann, ben] = await office.found("start ", { Ben: "editor" });
  const page = await office.open(ann);
  const method = await inputMethod(page);
  await method.compose("うし");
  await expect.poll(() => office.text(ben)).toBe("start うし");
  await office.insert(ben, 8, ">");
  await office.insert(ben, 6, "<");
  await expect.poll(() => office.text(ann)).toBe("start <うし>");
  // Time enough for the text to change, if it were going to.
  await page.waitForTimeout(500);
  await method.compose("うしお");
  await method.commit("潮");
  await expect.poll(() => office.text(ben)).toMatch(/^start (<潮|潮<)>$/);
  await expect.poll(() => shown(page)).toBe(await office.text(ben));
});

test("a word being composed comes once, wherever a colleague writes or formats meanwhile", async ({
  office,
}) => {
  const [ann, ben] = await office.found("", { Ben: "editor" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  const method = await inputMethod(anns);
  /** Ben's keys, from the start of the second line, and the text once Ann has composed 120 before "now". */
  const cases: [keys: string[], text: string][] = [
    [["ArrowRight", "x"], "Top\nRxent 120now\nEnd"],
    [["Delete"], "Top\nent 120now\nEnd"],
    [["End", "x"], "Top\nRent 120nowx\nEnd"],
    [["Backspace"], "TopRent 120now\nEnd"],
    [["End", "Delete"], "Top\nRent 120nowEnd"],
    [["Enter"], "Top\n\nRent 120now\nEnd"],
    [["ArrowRight", "Enter"], "Top\nR\nent 120now\nEnd"],
    [["Shift+ArrowRight", "Control+b"], "Top\nRent 120now\nEnd"],
    [["Shift+End", "Control+b"], "Top\nRent 120now\nEnd"],
    [["Control+Shift+7"], "Top\nRent 120now\nEnd"],
    [["ArrowUp", "Enter"], "\nTop\nRent 120now\nEnd"],
  ];
  for (const [index, [keys, text]] of cases.entries()) {
    const name = `Case ${index + 10}`;
    await office.ask(ann, "filing", { make: { name, text: "Top\nRent now\nEnd" } });
    for (const page of [anns, bens]) {
      await visit(page, name);
      await expect(page.getByRole("heading", { name })).toBeVisible();
      await expect.poll(() => shown(page)).toBe("Top\nRent now\nEnd");
      await sheet(page).press("ArrowDown");
    }
    for (let step = 0; step < 5; step++) await anns.keyboard.press("ArrowRight");
    for (const word of ["1", "12"]) await method.compose(word);
    await expect.poll(() => shown(bens)).toContain("12");
    const before = await saved(office, ann, name);
    for (const key of keys) await bens.keyboard.press(key);
    await expect.poll(() => saved(office, ann, name)).not.toEqual(before);
    // Time enough for the page to be told.
    await anns.waitForTimeout(200);
    await method.compose("120");
    await method.commit("120");
    await expect.poll(() => office.text(ann, name), keys.join()).toBe(text);
    await expect.poll(() => shown(anns), keys.join()).toBe(text);
  }
});
