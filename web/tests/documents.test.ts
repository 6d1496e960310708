import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { strFromU8, unzipSync } from "fflate";
import { TIDELINE } from "./support/laptop";
import { DOCUMENT, agree, dialog, downloaded, press, sheet, test, visit } from "./support/office";

test("two newcomers get from nothing to a shared document, one by keyboard alone", async ({
  office,
}) => {
  const [anns, bens] = [
    await office.browse(await office.laptop("ann")),
    await office.browse(await office.laptop("ben")),
  ];
  await bens.getByLabel("Your name").fill("Ben");
  await press(bens, "Continue");
  const key = await bens.locator(".shareable code").innerText();

  const enter = async (text: string) => {
    await anns.keyboard.type(text);
    await anns.keyboard.press("Enter");
  };
  const tabTo = async (role: "button" | "link" | "textbox", name: string) => {
    const target = anns.getByRole(role, { name }).first();
    await target.waitFor();
    await expect
      .poll(
        async () =>
          (await target.and(anns.locator(":focus")).count()) || anns.keyboard.press("Tab"),
        { intervals: [0] },
      )
      .toBe(1);
  };
  const choose = (role: "button" | "link", name: string) => tabTo(role, name).then(() => enter(""));
  await tabTo("textbox", "Your name");
  await enter("Ann");
  await choose("button", "New dossier");
  await anns.keyboard.type("Harbour");
  // Past the hub; then from three trustees, past five, to herself alone.
  for (const key of ["Tab", "Tab", "ArrowDown", "ArrowDown"]) await anns.keyboard.press(key);
  await choose("button", "Make the dossier");
  await choose("button", "Start a document");
  await enter("Story");
  await expect(sheet(anns)).toBeFocused();
  await anns.keyboard.type("First words");
  await choose("link", "People");
  await choose("button", "Invite…");
  await anns.keyboard.type("Ben");
  await tabTo("textbox", "Their key");
  await enter(key);
  const invitation = await anns.locator(".shareable code").innerText();

  await press(bens, "Join with an invitation");
  await bens.getByLabel("Invitation").fill("nonsense");
  await press(bens, "Join");
  await expect(bens.getByRole("alert")).toBeVisible();
  await bens.getByLabel("Invitation").fill(invitation);
  await agree(bens, "Join");
  await expect(sheet(bens)).toHaveText("First words");
  await visit(bens, "Sync");
  await expect(bens.getByRole("list", { name: "Connected" })).toContainText(/Ann.*Up to date/);
});

test("a comment follows its text, takes replies, and is resolved", async ({ office }) => {
  const [ann, ben] = await office.found("🌊 The price was high", { Ben: "editor" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await anns.keyboard.press("Control+Shift+ArrowLeft");
  await anns.keyboard.press("Control+Alt+m");
  await anns.getByLabel("Your comment").fill("How high?");
  await office.insert(ben, 0, "🦀 Meanwhile. ");
  await expect(sheet(anns)).toContainText("Meanwhile");
  await press(anns, "Comment");

  await expect(bens.locator(".commented")).toHaveText("high");
  await press(bens, /^Comments/);
  await press(bens, "Reply");
  await bens.getByLabel("Your reply").fill("Four million.");
  await press(bens, "Reply");
  await expect(anns.locator(".thread")).toContainText(/Ann.*How high\?.*Ben.*Four million/);
  await press(anns, "Resolve");
  await expect(bens.locator(".commented")).toHaveCount(0);
  await expect(bens.getByText("1 resolved")).toBeVisible();
});

test("a file is imported, found by search, and exported in each form", async ({ office }) => {
  const [ann] = await office.found("Nothing here.");
  const page = await office.open(ann);
  const text = "# Title\n\n🌊 A **Bold** <claim> [sic].\n\n- one\n- two\n";
  await press(page, "Import");
  await page
    .getByLabel("Markdown or text files")
    .setInputFiles({ name: "memo.md", mimeType: "text/markdown", buffer: Buffer.from(text) });
  await agree(page, "Import");

  await visit(page, "Search");
  await page.getByRole("searchbox").fill("bold");
  await page.locator(".hits a", { hasText: "Bold" }).click();
  await expect.poll(() => page.evaluate(() => String(getSelection()))).toBe("Bold");

  await press(page, "File");
  expect(String(await downloaded(page, "Export as Markdown"))).toBe(
    text.trimEnd().replace(/[<>[\]]/g, "\\$&"),
  );
  await press(page, "File");
  const word = strFromU8(unzipSync(await downloaded(page, "Export for Word"))["word/document.xml"]);
  expect(word).toMatch(
    /Heading1.*>Title<.*<w:b\/><w:bCs\/><\/w:rPr><w:t [^>]*>Bold<.*&#60;claim&#62;.*\[sic\].*numPr.*>one</s,
  );
  await page.evaluate(() => dispatchEvent(new Event("beforeprint")));
  await expect(page.locator("#printed strong")).toHaveText("Bold");
});

test("history shows and compares versions, and its evidence verifies on a stranger's machine", async ({
  office,
}) => {
  const [ann, dee] = await office.found("The pier was sold.", { Dee: "editor" });
  const first = (await office.ask(ann, "status")).operations;
  await office.ask(dee, "edit", {
    document: "Harbour story",
    at: 13,
    delete: 4,
    insert: "given away",
  });
  const page = await office.open(ann);
  await expect(sheet(page)).toHaveText("The pier was given away.");
  await visit(page, "History");

  await press(page, "Evidence…");
  await expect(dialog(page)).toContainText("excluded text included");
  const file = join(office.folder, "evidence");
  writeFileSync(file, await downloaded(page, "Save the evidence file"));
  const verified = JSON.parse(
    String(
      execFileSync(TIDELINE, ["--home", join(office.folder, "stranger"), "--json", "verify", file]),
    ),
  );
  expect(verified.digest).toBe((await office.ask(ann, "status")).digest);
  expect(
    verified.authors.map(({ person }: { person: { name: string } }) => person.name).sort(),
  ).toEqual(["Ann", "Dee"]);
  await agree(page, "Done");

  await press(page, "Compare");
  await page.getByRole("slider", { name: "From" }).fill(String(first));
  await expect(page.locator(".changes del")).toHaveText("sold");
  await expect(page.locator(".changes ins")).toHaveText("given away");
  await press(page, "Compare");
  await page.getByRole("slider", { name: "Version" }).fill(String(first));
  await expect(sheet(page)).toHaveText("The pier was sold.");
});

test("a document is renamed and deleted under a colleague, who brings it back", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Kept.", { Ben: "editor" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  await press(anns, "File");
  await press(anns, "Rename…");
  await anns.getByLabel("Name of the document").fill("Pier");
  await agree(anns, "Rename");
  await expect(bens.getByRole("heading", { name: "Pier" })).toBeVisible();
  await press(anns, "File");
  await press(anns, "Delete…");
  await agree(anns, "Delete");
  await press(bens, "Undelete");
  await expect(anns.getByRole("link", { name: "Pier" })).toBeVisible();
  expect(await office.text(ann, "Pier")).toBe("Kept.");
});

test("a half-written reply outlives a colleague's resolving the comment, and a reload", async ({
  office,
}) => {
  const [ann, ben] = await office.found("The price", { Ben: "editor" });
  const [{ id: document }] = await office.ask(ben, "documents");
  const { op: thread } = await office.ask(ben, "comments", {
    comment: { document, operations: 1e9, from: 4, to: 9, text: "Which?" },
  });
  const page = await office.open(ann);
  await press(page, /^Comments/);
  await press(page, "Reply");
  await page.getByLabel("Your reply").fill("The one in the deed");
  await office.ask(ben, "comments", { resolve: { thread, resolved: true } });
  await expect(page.locator(".commented")).toHaveCount(0);
  await expect(page.getByRole("button", { name: "Comments", exact: true })).toBeVisible();
  await expect(page.getByLabel("Your reply")).toBeFocused();

  await page.reload();
  await press(page, /^Comments/);
  await expect(page.getByLabel("Your reply")).toHaveValue("The one in the deed");
  await press(page, "Reply");
  await expect(page.getByText("1 resolved")).toBeVisible();
  expect((await office.ask(ann, "comments"))[0].remarks[1].text).toBe("The one in the deed");
});

test("a deleted document can be found again, with what was typed into it meanwhile", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Kept.", { Ben: "editor" });
  const [{ id: document }] = await office.ask(ben, "documents");
  const page = await office.open(ann);
  await ann.kill();
  await page.keyboard.type(" And more.");
  await page.goto("about:blank");
  await office.ask(ben, "filing", { delete: { document } });
  await ann.up();
  await office.sync(ann, ben);

  await page.goto(`${ann.origin}/#/${office.dossier}/write`);
  await page.getByText("1 deleted").click();
  await visit(page, "Harbour story");
  await expect(sheet(page)).toHaveText("Kept. And more.");
  await press(page, "Undelete");
  await expect(page.getByText("1 deleted")).toBeHidden();
  await expect.poll(() => office.text(ann)).toBe("Kept. And more.");
});

test("a comparison says who deleted, and tells that from an exclusion", async ({ office }) => {
  const [ann, ben, dee] = await office.found("The pier was sold.", {
    Ben: "editor",
    Dee: "editor",
  });
  const { op } = await office.insert(dee, 0, "Sadly. ");
  for (const laptop of [dee, ben]) await office.sync(laptop, ann);
  const first = (await office.ask(ann, "status")).operations;
  await office.ask(ben, "edit", { document: DOCUMENT, at: 20, delete: 4, insert: "lent" });
  await office.sync(ben, ann);
  await office.ask(ann, "revoke", { who: dee.key, since: op });

  const page = await office.open(ann);
  await visit(page, "History");
  await press(page, "Compare");
  await page.getByRole("slider", { name: "From" }).fill(String(first));
  await expect(page.getByRole("region", { name: "Changes" })).toHaveText(
    "Sadly. by Dee, excludedThe pier was solddeleted by Benlentwritten by Ben.",
  );
});

test("a comment's card follows its words, without a request for each key", async ({ office }) => {
  const [ann] = await office.found("The rent is 400 a month.");
  const [[{ id: document }], { operations }] = [
    await office.ask(ann, "documents"),
    await office.ask(ann, "status"),
  ];
  await office.ask(ann, "comments", {
    comment: { document, operations, from: 4, to: 17, text: "Agreed?" },
  });
  const page = await office.open(ann);
  const quote = page.locator("article.thread .quote");
  await press(page, /^Comments/);
  await expect(quote).toHaveText("rent is 400 a");
  await office.insert(ann, 12, "1,");
  await expect(quote).toHaveText("rent is 1,400 a");
  let requests = 0;
  page.on("request", (it) => (requests += Number(it.url().includes("/comments"))));
  const started = performance.now();
  await sheet(page).press("Control+Home");
  for (let step = 0; step < 9; step++) await page.keyboard.press("ArrowRight");
  await page.keyboard.type("for the whole house ", { delay: 30 });
  await expect(quote).toHaveText("rent for the whole house is 1,400 a");
  expect(requests).toBeLessThanOrEqual(2 + (performance.now() - started) / 500);
  await page.keyboard.press("Control+a");
  await page.keyboard.press("Delete");
  await expect(quote).toHaveText("(The text is gone.)");
});
