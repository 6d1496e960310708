import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { expect, type Page } from "@playwright/test";
import { dice } from "./support/dice";
import {
  DOCUMENT,
  inputMethod,
  type Office,
  sheet,
  shown,
  test,
  truth,
  visit,
} from "./support/office";
import type { Laptop } from "./support/laptop";

const saved = (page: Page) => expect(truth(page)).toHaveText(/^Saved/);

/** Once plugged, the page misses all that the peer says until it connects afresh. */
async function earplugs(page: Page, status = /^Saved/) {
  let connection = { isDeaf: false };
  const missed: unknown[] = [];
  await page.routeWebSocket(/\/live\//, (socket) => {
    const own = (connection = { isDeaf: false });
    socket
      .connectToServer()
      .onMessage((message) => (own.isDeaf ? missed.push(message) : socket.send(message)));
  });
  await page.reload();
  await expect(truth(page)).toHaveText(status);
  await page.keyboard.press("Control+End");
  return {
    plug: () => (connection.isDeaf = true),
    missed: (message: RegExp) => expect.poll(() => missed.join()).toMatch(message),
  };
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
    const ears = await earplugs(page);
    ears.plug();
    await page.keyboard.type("aab");
    await expect.poll(() => office.text(ann)).toBe("aa");
    await office.insert(ann, 0, ">");

    await (interruption === "reload" ? page.reload() : ann.kill().then(() => ann.up()));
    await expect.poll(() => office.text(ann)).toMatch(/b/);
    expect([await office.text(ann), await shown(page)]).toEqual([">aaab", ">aaab"]);
  });
}

test("text that the browser has no room for is not said to be kept", async ({ office }) => {
  const [ann] = await office.found("Saved.");
  const page = await office.open(ann);
  await page.evaluate(() => {
    IDBObjectStore.prototype.put = () => {
      throw new DOMException("There is no room", "QuotaExceededError");
    };
  });
  await ann.kill();
  await page.keyboard.type(" More.");
  await expect(truth(page)).toContainText("leave this window open");
  await ann.up();
  await expect.poll(() => office.text(ann)).toBe("Saved. More.");
});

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

test("a peer put back from a backup shows what was being typed as unsaved", async ({ office }) => {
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
  await expect(page.locator(".stranded blockquote")).toHaveText("End. Typing.");
  await expect(page.locator(".stranded ins")).toHaveText("Typing.");
  expect([await office.text(ann), await shown(page)]).toEqual(["Old. End.", "Old. End."]);
});

/** Makes seven keystrokes, each once the last is saved, so that each goes in a message of its own. */
async function typeKeyByKey(office: Office, laptop: Laptop, page: Page) {
  let words = "";
  for (const key of [..."tidy", "Backspace", ..."e."]) {
    await page.keyboard.press(key);
    words = key === "Backspace" ? words.slice(0, -1) : words + key;
    await expect.poll(async () => (await office.text(laptop)).split(": ")[1]).toBe(words);
  }
}

test("typing is saved even though every keystroke crosses with a colleague's", async ({
  office,
}) => {
  const [ann, ben] = await office.found("Mine: ", { Ben: "editor" });
  const page = await office.open(ann);
  await page.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage(async (message) => {
      if (String(message).includes('"edit"')) {
        await office.insert(ben, 0, "🌊");
        await office.sync(ann, ben);
      }
      peer.send(message);
    });
  });
  await page.reload();
  await saved(page);
  await page.keyboard.press("Control+End");
  await typeKeyByKey(office, ann, page);
  await expect.poll(() => office.text(ann)).toBe(`${"🌊".repeat(7)}Mine: tide.`);
  await expect.poll(() => shown(page)).toBe(`${"🌊".repeat(7)}Mine: tide.`);
});

test("typing is saved once though each keystroke crosses with another window's", async ({
  office,
}) => {
  const [ann] = await office.found("Mine: ");
  const page = await office.open(ann);
  // An edit that crosses with its author's own is sent back, and its second try is let through.
  let tries = 0;
  await page.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage(async (message) => {
      if (String(message).includes('"edit"') && tries++ % 2 === 0) {
        await office.insert(ann, 0, "🌊");
      }
      peer.send(message);
    });
  });
  await page.reload();
  await saved(page);
  await page.keyboard.press("Control+End");
  await typeKeyByKey(office, ann, page);
  await expect.poll(() => office.text(ann)).toBe(`${"🌊".repeat(7)}Mine: tide.`);
  await expect.poll(() => shown(page)).toBe(`${"🌊".repeat(7)}Mine: tide.`);
});

for (const whose of ["a colleague's", "another window's"])
  test(`so are keystrokes that waited, and cross with ${whose} edit all at once`, async ({
    office,
  }) => {
    const [ann, ben] = await office.found("Mine: ", { Ben: "editor" });
    const page = await office.open(ann);
    const edits = await holdEdits(page);
    await page.reload();
    await saved(page);
    for (const key of ["Control+End", ..."tidy", "Backspace", ..."e."])
      await page.keyboard.press(key);
    for (const pass of [edits.letFirstThrough, edits.letThrough]) {
      await edits.some();
      await office.insert(whose === "a colleague's" ? ben : ann, 0, "🌊");
      await office.sync(ann, ben);
      pass();
    }
    await expect.poll(() => office.text(ann)).toBe("🌊🌊Mine: tide.");
    await saved(page);
    await expect.poll(() => shown(page)).toBe("🌊🌊Mine: tide.");
  });

const CROSSINGS: Record<string, (office: Office, ann: Laptop, ben: Laptop) => Promise<unknown>> = {
  "a colleague's": (office, ann) => office.insert(ann, 0, ">"),
  "another window's": (office, _ann, ben) => office.insert(ben, 0, ">"),
};

for (const [what, cross] of Object.entries(CROSSINGS)) {
  test(`an unconfirmed edit that crossed with ${what} is saved once`, async ({ office }) => {
    const [ann, ben] = await office.found("Tide", { Ben: "editor" });
    const page = await office.open(ben);
    const ears = await earplugs(page);
    ears.plug();
    await cross(office, ann, ben);
    await office.sync(ben, ann);
    await page.keyboard.type("s.");
    await ears.missed(/"type":"(saved|stale)"/);

    await page.reload();
    await expect.poll(() => office.text(ben)).toMatch(/\.$/);
    await saved(page);
    expect([await office.text(ben), await shown(page)]).toEqual([">Tides.", ">Tides."]);
  });
}

test("a promoted reader's first keystroke, never confirmed, is saved once", async ({ office }) => {
  const [ann, ben] = await office.found("Tide", { Ben: "reader" });
  const page = await office.open(ben);
  const ears = await earplugs(page, /^You can read/);
  ears.plug();
  await office.ask(ann, "grant", { who: ben.key, role: "editor" });
  await saved(page);
  await page.keyboard.type("s.");
  await ears.missed(/"type":"(saved|stale)"/);

  await page.reload();
  await saved(page);
  expect([await office.text(ben), await shown(page)]).toEqual(["Tides.", "Tides."]);
});

test("two windows that begin alike while the peer is down both keep every word", async ({
  office,
}) => {
  const [ann] = await office.found("Saw");
  const pages = [await office.open(ann), await office.open(ann)];
  await ann.kill();
  for (const page of pages) await expect(truth(page)).toContainText("not answering");
  await pages[0].keyboard.type(" the pier");
  await pages[1].keyboard.type(" the deed");
  await pages[1].route("**/api/identity", (route) => route.abort());
  await ann.up();
  await saved(pages[0]);
  await pages[1].unrouteAll();
  await saved(pages[1]);
  expect(await office.text(ann)).toBe("Saw the deed the pier");
});

test("text left unsaved in one document is saved while another is open", async ({ office }) => {
  const [ann] = await office.found("Saved.");
  await office.ask(ann, "filing", { make: { name: "Timeline", text: "" } });
  const page = await office.open(ann);
  await ann.kill();
  await page.keyboard.type(" Left behind.");
  await visit(page, "Timeline");
  await expect(page.getByRole("link", { name: DOCUMENT })).toContainText("unsaved");
  await ann.up();
  await expect.poll(() => office.text(ann)).toBe("Saved. Left behind.");
  await expect(page.getByRole("link", { name: DOCUMENT })).not.toContainText("unsaved");
});

test("text kept for a version that a backup has undone is shown as it was typed", async ({
  office,
}) => {
  const [ann] = await office.found("Old.");
  const page = await office.open(ann);
  const address = page.url();
  await ann.kill();
  cpSync(ann.home, `${ann.home}-backup`, { recursive: true });
  await ann.up();
  await office.insert(ann, 0, "Newer. ");
  await expect(sheet(page)).toHaveText("Newer. Old.");

  await ann.kill();
  await page.keyboard.type(" Typo");
  await page.keyboard.press("Backspace");
  await page.keyboard.type("ing.");
  await page.goto("about:blank");
  rmSync(ann.home, { recursive: true });
  cpSync(`${ann.home}-backup`, ann.home, { recursive: true });
  await ann.up();
  await page.goto(address);
  await expect(page.locator(".stranded blockquote")).toHaveText("Old. Typing.");
  await expect(page.locator(".stranded ins")).toHaveText("Typing.");
  expect(await office.text(ann)).toBe("Old.");
});

test("an input method composes through the peer's death and return", async ({ office }) => {
  const [ann] = await office.found("start ");
  const page = await office.open(ann);
  const method = await inputMethod(page);
  await method.compose("う");
  await ann.kill();
  await method.compose("うし");
  await expect(truth(page)).toContainText("not saved");
  await method.compose("うしお");
  await ann.up();
  await saved(page);
  await method.commit("潮");
  await page.keyboard.type("!");
  await expect.poll(() => office.text(ann)).toBe("start 潮!");
  expect(await shown(page)).toBe("start 潮!");
});

/** Delays each message to the page, and now and then drops the connection with some on their way. */
async function fray(page: Page, roll: (sides: number) => number) {
  await page.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    let [passing, isCut] = [Promise.resolve(), false];
    peer.onMessage((message) => {
      passing = passing.then(async () => {
        await new Promise((wake) => setTimeout(wake, roll(15)));
        if (isCut) return;
        isCut = roll(25) === 0;
        if (isCut) await Promise.all([socket.close(), peer.close()]);
        else socket.send(message);
      });
    });
  });
  await page.reload();
  await expect(sheet(page)).toBeFocused();
  await expect(sheet(page)).not.toHaveAttribute("aria-readonly");
}

test("three windows type at one place over failing lines, and each letter is there once, in order", async ({
  office,
}) => {
  const [ann, ben] = await office.found("", { Ben: "editor" });
  const pages = [await office.open(ann), await office.open(ann), await office.open(ben)];
  // No letter is typed twice, and each takes two UTF-16 units.
  const alphabets = pages.map((_, window) =>
    Array.from({ length: 60 }, (_, index) => String.fromCodePoint(0x20000 + 100 * window + index)),
  );
  for (const [window, page] of pages.entries()) await fray(page, dice(window + 1));
  await Promise.all(
    pages.map(async ({ keyboard }, window) => {
      const roll = dice(window + 11);
      for (const letter of alphabets[window]) {
        await keyboard.insertText(letter);
        await new Promise((wake) => setTimeout(wake, roll(80)));
      }
    }),
  );
  for (const page of pages) await saved(page);
  const texts = () => Promise.all([...pages.map(shown), office.text(ann), office.text(ben)]);
  await expect.poll(async () => new Set(await texts()).size).toBe(1);
  const letters = [...(await office.text(ann))];
  expect(alphabets.map((own) => letters.filter((letter) => own.includes(letter)))).toEqual(
    alphabets,
  );
});

test("a document that cannot be opened says so, and does not promise to keep typing", async ({
  office,
}) => {
  const [ann] = await office.found("First.");
  await office.ask(ann, "filing", { make: { name: "Timeline", text: "Second." } });
  const page = await office.open(ann);
  await ann.kill();
  await visit(page, "Timeline");
  await expect(page.getByRole("heading", { name: "cannot be opened" })).toBeVisible();
  await expect(truth(page)).toHaveText("Tideline is not answering: is it running?");
  await expect(page.getByRole("button", { name: "File" })).toBeHidden();
  await ann.up();
  await expect(sheet(page)).toHaveText("Second.");
  await expect(page.getByRole("heading", { name: "cannot be opened" })).toBeHidden();
});

test("a damaged copy says so on every page, across restarts, until the loss is accepted", async ({
  office,
}) => {
  const [ann] = await office.found("The tide");
  const log = join(ann.home, "dossiers", `${office.dossier}.db`);
  await ann.kill("SIGTERM");
  cpSync(log, `${ann.home}.older`);
  await ann.up();
  await office.ask(ann, "edit", { document: DOCUMENT, at: 8, insert: " is out" });
  await ann.kill("SIGTERM");
  cpSync(`${ann.home}.older`, log);
  await ann.up();

  const page = await office.open(ann);
  const banner = page.getByRole("region", { name: "Your copy is damaged" });
  await expect(banner).toContainText("including your own work");
  await ann.kill();
  await ann.up();
  await page.reload();
  await visit(page, "Sync");
  await banner.getByText("Nobody has what is missing").click();
  await banner.getByRole("button", { name: "Accept the loss" }).click();
  await expect(banner).toBeHidden();
});

test("with the peer stopped, Sync does not say that work is being saved", async ({ office }) => {
  const [ann] = await office.found("Text.");
  const page = await office.open(ann);
  await visit(page, "Sync");
  await expect(page.getByRole("main")).toContainText("your work is saved here");
  await ann.kill();
  await expect(page.getByRole("main")).toContainText("nothing is being saved");
  await expect(page.getByRole("main")).not.toContainText("your work is saved here");
});

/** Holds back the edits that a page sends, until they are let through. */
async function holdEdits(page: Page) {
  let held: (() => void)[] | undefined = [];
  await page.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage((message) =>
      held && String(message).includes('"type":"edit"')
        ? held.push(() => peer.send(message))
        : peer.send(message),
    );
  });
  return {
    some: () => expect.poll(() => held?.length).toBeGreaterThan(0),
    letFirstThrough: () => held!.shift()!(),
    letThrough() {
      const waiting = held!;
      held = undefined;
      for (const send of waiting) send();
    },
  };
}

/** Types into a window while its peer is down, and leaves the page. Returns the document's address. */
async function leaveUnsaved(laptop: Laptop, page: Page, words: string) {
  const address = page.url();
  await laptop.kill();
  await page.keyboard.type(words);
  await expect(truth(page)).toContainText(`${words.length} edits not saved`);
  await page.goto("about:blank");
  await laptop.up();
  return address;
}

for (const where of ["this", "another"]) {
  test(`a document does not open while ${where} window saves earlier typing out of sight`, async ({
    office,
  }) => {
    const [ann] = await office.found("Notes:");
    const first = await office.open(ann);
    const address = await leaveUnsaved(ann, first, " 100014 100015");
    const edits = await holdEdits(first);
    await first.goto(address.replace(/(#\/[^/]+).*/, "$1/people"));
    await edits.some();
    const page = where === "this" ? first : await first.context().newPage();
    await page.goto(address);
    await expect(page.getByText("Saving what you typed earlier")).toBeVisible();
    await expect(sheet(page)).toHaveCount(0);
    edits.letThrough();
    await expect(sheet(page)).toBeFocused();
    expect(await shown(page)).toBe("Notes: 100014 100015");
    await page.keyboard.press("Control+End");
    await page.keyboard.type(" Total 77");
    await expect.poll(() => office.text(ann)).toBe("Notes: 100014 100015 Total 77");
  });
}

test("a window does not say Saved while another has typing that is not", async ({ office }) => {
  const [ann] = await office.found("Notes:");
  const watcher = await office.open(ann);
  const typist = await watcher.context().newPage();
  const edits = await holdEdits(typist);
  await typist.goto(watcher.url());
  await saved(typist);
  await typist.keyboard.type("77 ");
  await expect(truth(watcher)).toContainText("another window is not all saved");
  edits.letThrough();
  await saved(watcher);
  await expect.poll(() => shown(watcher)).toBe("77 Notes:");
});

test("typing does not land inside what another window is still saving", async ({ office }) => {
  const [ann] = await office.found("Notes:");
  const first = await office.open(ann);
  const second = await first.context().newPage();
  const edits = await holdEdits(second);
  await second.goto(first.url());
  await saved(second);
  await second.keyboard.press("Control+End");
  for (const words of [" 1000", "15", " 100016"]) await second.keyboard.insertText(words);
  await edits.some();
  edits.letFirstThrough();
  await expect.poll(() => shown(first)).toBe("Notes: 1000");
  await first.keyboard.press("Control+End");
  await edits.some();
  edits.letFirstThrough();
  await expect.poll(() => shown(first)).toBe("Notes: 100015 100016");
  await first.keyboard.type(" Total 77");
  await expect.poll(() => office.text(ann)).toBe("Notes: 100015 100016 Total 77");
});

for (const first of ["this", "the other"])
  test(`nor if both are waiting at one place, and ${first} window's is saved first`, async ({
    office,
  }) => {
    const [ann] = await office.found("Notes:");
    const late = await office.open(ann);
    const early = await late.context().newPage();
    const [lates, earlys] = [await holdEdits(late), await holdEdits(early)];
    await Promise.all([late.reload(), early.goto(late.url())]);
    for (const page of [late, early]) await saved(page);
    await early.keyboard.press("Control+End");
    for (const words of [" 1000", "15"]) await early.keyboard.insertText(words);
    await earlys.some();
    earlys.letFirstThrough();
    await expect.poll(() => shown(late)).toBe("Notes: 1000");
    await late.keyboard.press("Control+End");
    await late.keyboard.type(" Total 77");
    for (const edits of first === "this" ? [lates, earlys] : [earlys, lates]) {
      await edits.some();
      edits.letThrough();
      await expect.poll(() => office.text(ann)).toContain(edits === lates ? "77" : "15");
    }
    expect(await office.text(ann)).toBe("Notes: 100015 Total 77");
  });
