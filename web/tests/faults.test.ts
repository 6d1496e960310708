import { cpSync, rmSync } from "node:fs";
import { expect, type Page } from "@playwright/test";
import { sheet, shown, test, truth } from "./support/office";

const saved = (page: Page) => expect(truth(page)).toHaveText(/^Saved/);

/** Returns a way to lose all that the peer says from then on, until the page connects afresh. */
async function earplugs(page: Page) {
  let connection = { isDeaf: false };
  await page.routeWebSocket(/\/live\//, (socket) => {
    const own = (connection = { isDeaf: false });
    socket.connectToServer().onMessage((message) => own.isDeaf || socket.send(message));
  });
  await page.reload();
  await saved(page);
  await page.keyboard.press("Control+End");
  return () => (connection.isDeaf = true);
}

test("a peer that is killed again and again in mid-word loses nothing and doubles nothing", async ({
  office,
}) => {
  const [ann] = await office.found("");
  const page = await office.open(ann);
  let typed = "";
  for (let round = 0; round < 4; round++) {
    const words = `round ${round} aaaa🌊aaaaaaaaaaaaaaaa. `;
    const typing = page.keyboard.type(words, { delay: 10 });
    await page.waitForTimeout(40 + 50 * round);
    await ann.kill();
    await typing;
    typed += words;
    await ann.up();
    await saved(page);
  }
  await expect.poll(() => office.text(ann)).toBe(typed);
  expect(await shown(page)).toBe(typed);
});

test("text typed while the peer is down is marked, and outlives the window", async ({ office }) => {
  const [ann, ben] = await office.found("Saved.", { Ben: "editor" });
  const page = await office.open(ann);
  const address = page.url();
  await ann.kill();
  await page.keyboard.type(" Not 🌊 yet.");
  await expect(truth(page)).toContainText("11 edits not saved");
  await expect(page.locator(".sheet .unsaved")).toHaveText(" Not 🌊 yet.");
  await page.goto("about:blank");

  await office.insert(ben, 0, "🦀 ");
  await ann.up();
  await office.sync(ann, ben);
  await page.goto(address);
  await expect.poll(() => office.text(ben)).toBe("🦀 Saved. Not 🌊 yet.");
  await expect(page.locator(".sheet .unsaved")).toHaveCount(0);
});

for (const interruption of ["restart", "reload"]) {
  test(`an edit that was saved but never confirmed is not sent again after a ${interruption}`, async ({
    office,
  }) => {
    const [ann] = await office.found("a");
    const page = await office.open(ann);
    const deafen = await earplugs(page);
    deafen();
    await page.keyboard.type("aab");
    await expect.poll(() => office.text(ann)).toBe("aa");
    await office.insert(ann, 0, ">");

    await (interruption === "reload" ? page.reload() : ann.kill().then(() => ann.up()));
    await expect.poll(() => office.text(ann)).toMatch(/b/);
    expect([await office.text(ann), await shown(page)]).toEqual([">aaab", ">aaab"]);
  });
}

test("a frozen peer is noticed, and catches up when it wakes", async ({ office }) => {
  const [ann] = await office.found("Slow");
  const page = await office.open(ann);
  ann.pause();
  await page.keyboard.type(" tide");
  await expect(page.locator(".sheet .unsaved")).toHaveText(" tide");
  ann.resume();
  await saved(page);
  expect(await office.text(ann)).toBe("Slow tide");
});

test("a peer put back from a backup keeps what was being typed", async ({ office }) => {
  const [ann] = await office.found("Old. End.");
  const page = await office.open(ann);
  await ann.kill();
  cpSync(ann.home, `${ann.home}-backup`, { recursive: true });
  await ann.up();
  await office.insert(ann, 5, "Newer. ");
  await expect(sheet(page)).toHaveText("Old. Newer. End.");

  await ann.kill();
  await page.keyboard.type(" Typing.");
  rmSync(ann.home, { recursive: true });
  cpSync(`${ann.home}-backup`, ann.home, { recursive: true });
  await ann.up();
  await expect.poll(() => office.text(ann)).toBe("Old. End. Typing.");
  expect(await shown(page)).toBe("Old. End. Typing.");
});

test("typing is saved even though every keystroke crosses with a colleague's", async ({
  office,
}) => {
  const [ann] = await office.found("Mine: ");
  const page = await office.open(ann);
  await page.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage(async (message) => {
      if (String(message).includes('"edit"')) await office.insert(ann, 0, "🌊");
      peer.send(message);
    });
  });
  await page.reload();
  await saved(page);
  await page.keyboard.press("Control+End");
  await page.keyboard.type("tidy");
  await page.keyboard.press("Backspace");
  await page.keyboard.type("e.");
  await expect.poll(() => office.text(ann)).toBe(`${"🌊".repeat(7)}Mine: tide.`);
  await expect.poll(() => shown(page)).toBe(`${"🌊".repeat(7)}Mine: tide.`);
});
