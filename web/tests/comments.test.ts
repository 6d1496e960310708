// Comments: where their keys land, and what they quote once their words have gone.

import { expect } from "@playwright/test";
import { strFromU8, unzipSync } from "fflate";
import { DOCUMENT, downloaded, press, sheet, shown, test, truth } from "./support/office";

test("keys that follow the shortcut at once never reach the text", async ({ office }) => {
  const [ann] = await office.found("Pay 400\n");
  const page = await office.open(ann);
  await page.keyboard.press("Control+Alt+m");
  await page.keyboard.type("Why?");
  await expect(page.getByText("First select some text")).toBeVisible();

  // The second time, the panel has been closed over a comment on the same words.
  for (const words of ["Is", " it?"]) {
    await sheet(page).focus();
    for (const key of ["Control+Home", "End", "Control+Shift+ArrowLeft", "Control+Alt+m"])
      await page.keyboard.press(key);
    await page.keyboard.type(words);
    expect(await page.getByLabel("Your comment").inputValue()).toContain(words);
    await press(page, "Comments");
  }
  expect(await shown(page)).toBe("Pay 400\n");
});

test("a comment whose words are replaced quotes the old ones, on screen and for Word", async ({
  office,
}) => {
  const [ann] = await office.found("It is due on 3 or 4 May.");
  const [{ id: document }] = await office.ask(ann, "documents");
  await office.ask(ann, "edit", { document: DOCUMENT, at: 14, delete: 5 });
  const comment = { document, operations: 1e9, from: 13, to: 18, text: "Too soon?" };
  await office.ask(ann, "comments", { comment });
  await office.ask(ann, "edit", { document: DOCUMENT, at: 13, delete: 5, insert: "9 June" });
  const page = await office.open(ann);
  await press(page, /^Comments/);
  await expect(page.locator(".thread del")).toHaveText("3 May");
  await press(page, "File");
  const word = unzipSync(await downloaded(page, "Export with comments (.docx)"));
  expect(strFromU8(word["word/comments.xml"])).toContain("“3 May”");
});

test("an open box for a comment's new wording takes no keys when its thread is resolved and reopened", async ({
  office,
}) => {
  const [ann] = await office.found("Pay 400");
  const [{ id: document }] = await office.ask(ann, "documents");
  const comment = { document, operations: 1e9, from: 4, to: 7, text: "Too much?" };
  const { op: thread } = await office.ask(ann, "comments", { comment });
  const page = await office.open(ann);
  await press(page, /^Comments/);
  await press(page, "Edit");
  await expect(page.getByLabel("Your change")).toBeFocused();
  await sheet(page).press("Control+End");
  for (const resolved of [true, false]) {
    await office.ask(ann, "comments", { resolve: { thread, resolved } });
    await expect(
      page.getByRole("button", { name: resolved ? "Comments" : "Comments 1", exact: true }),
    ).toBeVisible();
    await page.keyboard.type(resolved ? " by" : " Friday");
  }
  await expect(page.getByLabel("Your change")).toHaveValue("Too much?");
  expect(await shown(page)).toBe("Pay 400 by Friday");
});

test("a comment that was not sent is on show after a reload, and can be finished", async ({
  office,
}) => {
  const [ann] = await office.found("Pay 400");
  const page = await office.open(ann);
  await page.keyboard.press("Control+Alt+m");
  await page.keyboard.type("Too much?");
  await page.reload();
  const unsent = page.getByRole("region", { name: "A comment that is not sent" });
  await expect(unsent.getByRole("blockquote")).toHaveText("Too much?");
  await expect(truth(page)).toHaveText(/^Saved/);
  await sheet(page).press("Control+End");
  await press(page, "Put it on the selection");
  await press(page, "Comment");
  await expect(page.locator(".thread .said")).toHaveText("Too much?");
  await expect(unsent).toBeHidden();
});
