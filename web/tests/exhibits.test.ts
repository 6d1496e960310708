import { randomBytes } from "node:crypto";
import { expect, type Page } from "@playwright/test";
import { agree, dialog, downloaded, press, test, visit } from "./support/office";

const row = (page: Page, name: string) =>
  page.getByRole("list", { name: "Exhibits", exact: true }).getByRole("listitem").filter({
    hasText: name,
  });

async function add(page: Page, files: Record<string, Buffer>) {
  await visit(page, "Exhibits");
  await press(page, "Add files…");
  const chosen = Object.entries(files).map(([name, buffer]) => ({ name, mimeType: "", buffer }));
  await dialog(page).getByLabel("Files of any kind").setInputFiles(chosen);
  await agree(page, "Add");
}

/** A PDF of two pages and a photograph, both made by the browser. */
async function evidence(page: Page) {
  const blank = await page.context().newPage();
  await blank.setContent(
    `<h1 style="break-after: page">Deed of sale</h1><a href="http://127.0.0.1:9/">Signed at the pier</a>`,
  );
  const files = { "Deed.pdf": await blank.pdf(), "Pier.png": await blank.screenshot() };
  await blank.close();
  return files;
}

test("a colleague's PDF and photograph are fetched when opened, shown, and saved unchanged", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Text.", { Ben: "reader" });
  const [anns, bens] = [await office.open(ann), await office.open(ben)];
  const files = await evidence(anns);
  await add(anns, files);
  await expect(row(anns, "Deed.pdf")).toContainText("On this laptop. No other copy is known");

  await visit(bens, "Exhibits");
  await expect(bens.getByRole("button", { name: "Add files…" })).toBeHidden();
  await visit(bens, "Deed.pdf");
  await expect(bens.locator(".page-words")).toHaveText("Deed of sale");
  const hasInk = (canvas: HTMLCanvasElement) =>
    canvas.getContext("2d")!.getImageData(0, 0, canvas.width, 200).data.includes(0);
  expect(await bens.locator("canvas").evaluate(hasInk)).toBe(true);
  await press(bens, "Next");
  await expect(bens.locator(".page-words")).toHaveText("Signed at the pier");
  await expect(bens.locator('a[href^="http"]')).toHaveCount(0);
  expect((await downloaded(bens, "Save a copy")).equals(files["Deed.pdf"])).toBe(true);
  await expect(row(anns, "Deed.pdf")).toContainText("On this laptop and Ben’s.");
  await expect(row(anns, "Deed.pdf")).not.toContainText("No other copy");

  await visit(bens, "All exhibits");
  await bens.getByLabel("Keep all of this dossier’s files").check();
  await expect(row(bens, "Pier.png")).toContainText("On this laptop and Ann’s.");
  await ann.kill();
  await visit(bens, "Pier.png");
  await expect(bens.getByRole("img", { name: "Pier.png" })).toHaveJSProperty(
    "naturalWidth",
    anns.viewportSize()!.width,
  );
});

test("a hostile or corrupt file is never run, and one that nobody can send says so", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Text.", { Ben: "editor" });
  const page = await office.open(ann);
  await add(page, {
    "trap.png": Buffer.from(`<svg xmlns="http://www.w3.org/2000/svg" onload="top.pwned=1"/>`),
    "torn.pdf": Buffer.concat([Buffer.from("%PDF-1.7\n"), randomBytes(5000)]),
    "torn.jpg": Buffer.concat([Buffer.from([0xff, 0xd8, 0xff]), Buffer.alloc(500)]),
  });
  for (const [name, outcome] of [
    ["trap.png", "Only PDFs and photographs are shown here."],
    ["torn.pdf", "This file cannot be shown."],
    ["torn.jpg", "This file cannot be shown."],
  ]) {
    await visit(page, name);
    await expect(page.getByText(outcome)).toBeVisible();
    await visit(page, "All exhibits");
  }
  expect(await page.evaluate(() => "pwned" in window)).toBe(false);

  await office.sync(ben, ann);
  await ann.pause();
  await ben.disconnect();
  const bens = await office.open(ben);
  await visit(bens, "Exhibits");
  await visit(bens, "torn.jpg");
  await expect(bens.getByRole("alert")).toContainText(
    "Nobody who holds that file could be reached",
    {
      timeout: 20_000,
    },
  );
  await ann.resume();
  await office.sync(ben, ann);
  await press(bens, "Try again");
  await expect(bens.getByText("This file cannot be shown.")).toBeVisible();
});

test("a dropped file is added once that is confirmed, and can be renamed, deleted and brought back", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  const page = await office.open(ann);
  const dataTransfer = await page.evaluateHandle(() => {
    const transfer = new DataTransfer();
    for (const name of ["10.bin", "2.bin", "2.bin"]) transfer.items.add(new File([name], name));
    return transfer;
  });
  await page.getByRole("navigation").dispatchEvent("drop", { dataTransfer });
  await expect(dialog(page)).toContainText("Everyone in this dossier will be able to read them");
  expect((await office.ask(ann, "exhibits")).exhibits).toEqual([]);
  await agree(page, "Add");
  const names = page.getByRole("list", { name: "Exhibits", exact: true }).getByRole("link");
  await expect(names).toHaveText(["2 (2).bin", "2.bin", "10.bin"]);

  const manage = async (name: string, choice: string) => {
    await press(page, `Manage ${name}`);
    await press(page, choice);
  };
  await manage("2 (2).bin", "Rename…");
  await dialog(page).getByRole("textbox").fill("3.bin");
  await agree(page, "Rename");
  await manage("2.bin", "Free its space on this laptop");
  await expect(page.getByText("this may be its only copy")).toBeVisible();
  await manage("2.bin", "Delete…");
  await agree(page, "Delete");
  await expect(names).toHaveText(["3.bin", "10.bin"]);
  await page.getByText("1 deleted").click();
  await manage("2.bin", "Undelete");
  await expect(names).toHaveText(["2.bin", "3.bin", "10.bin"]);
});

test("a search finds the page of a PDF, and says which PDFs it could not read", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Text.", { Ben: "editor" });
  const page = await office.open(ann);
  const files = await evidence(page);
  await add(page, { ...files, "Torn.pdf": Buffer.from("%PDF-") });
  await office.ask(ben, "attach?name=Bens.pdf", new Blob([new Uint8Array(files["Deed.pdf"])]));
  await office.sync(ben, ann);
  await visit(page, "Search");
  await page.getByRole("searchbox").fill("PIÉR");
  await expect(page.locator(".hits a")).toHaveText([
    "Page 2 of Deed.pdfSigned at the pier",
    "ExhibitPier.png",
  ]);
  await expect(page.getByText("Not searched: 2 PDFs")).toBeVisible();
  await visit(page, "Page 2 of Deed.pdf");
  await expect(page.locator(".page-words")).toHaveText("Signed at the pier");
});

test("the button that tries a fetch again does not move from under the pointer", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Text.", { Ben: "editor" });
  await add(await office.open(ann), { "deed.bin": Buffer.alloc(500) });
  await office.sync(ben, ann);
  const page = await office.open(ben);
  // The list is read only now and then, so it may still tell of a fetch that has failed.
  let fetched_bytes: number | undefined = 0;
  await page.route(/\/exhibit-tree(\?|$)/, async (route) => {
    const json = await office.ask(ben, "exhibit-tree");
    Object.assign(json.exhibits[0], { fetched_bytes, name: `${fetched_bytes}.bin` });
    await route.fulfill({ json });
  });
  await page.route("**/fetch", (route) => route.abort());
  await visit(page, "Exhibits");
  await visit(page, "0.bin");
  const place = () => page.getByRole("button", { name: "Try again" }).boundingBox();
  const first = await place();
  fetched_bytes = undefined;
  await expect(page.getByRole("heading", { name: "undefined.bin" })).toBeVisible();
  expect(await place()).toEqual(first);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("an exhibit whose attaching is excluded is restored from the excluded work", async ({
  office,
}) => {
  const [ann, dee] = await office.found("Text.", { Dee: "editor" });
  const { op: since } = await office.insert(dee, 0, "Old. ");
  await dee.request(`dossiers/${office.dossier}/attach?name=photo`, new Blob(["the pier"]));
  await office.sync(ann, dee);
  await office.ask(ann, "revoke", { who: dee.key, since });
  const page = await office.open(ann);
  await visit(page, "Excluded work");
  const card = page.getByRole("article").filter({ hasText: "attached the exhibit photo" });
  await card.getByRole("button", { name: "Restore" }).click();
  await expect(card).toBeHidden();
  expect((await office.ask(ann, "exhibits")).exhibits).toMatchObject([{ name: "photo" }]);
});

for (const way of ["Cancel", "Escape"])
  test(`${way} stops the adding of files, and says which were in already`, async ({ office }) => {
    const [ann] = await office.found("Text.");
    const page = await office.open(ann);
    const held = page.waitForRequest("**/attach?name=two");
    await page.route("**/attach?name=two", () => {});
    await visit(page, "Exhibits");
    await press(page, "Add files…");
    const files = ["one", "two", "three"].map((name) => ({
      name,
      mimeType: "",
      buffer: Buffer.from(name),
    }));
    await dialog(page).getByLabel("Files of any kind").setInputFiles(files);
    await press(page, "Add");
    await held;
    await expect(dialog(page).getByRole("progressbar")).toBeVisible();
    await (way === "Cancel" ? press(page, way) : page.keyboard.press(way));
    await expect(page.getByRole("status", { name: "Notices" })).toContainText(
      /shared: “one”. “two” was on its way.*Not added: 1 other file/,
    );
    expect((await office.ask(ann, "exhibits")).exhibits).toMatchObject([{ name: "one" }]);
  });

test("keeping all files says so when nothing can arrive", async ({ office }) => {
  const [ann, ben] = await office.found("Text.", { Ben: "editor" });
  await office.ask(ben, "attach?name=deed", new Blob(["Deed"]));
  await office.sync(ben, ann);
  await ben.kill();
  const page = await office.open(ann);
  await visit(page, "Exhibits");
  await page.getByLabel("Keep all of this dossier’s files").check();
  await expect(page.getByText("0 of 1 file here. Nothing is arriving")).toBeVisible();
});
