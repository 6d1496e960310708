// Typing that waits in the browser: it outlives a crash and an upgrade, and is saved once, as it was typed.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { chromium as launcher, expect, type Page } from "@playwright/test";
import { fromMarkdown } from "../src/import/markdown";
import { chromium } from "./support/chromium";
import { saved } from "./support/formatted";
import { barer, keptIn, putKept } from "./support/kept";
import type { Laptop } from "./support/laptop";
import { DOCUMENT, inputMethod, type Office, sheet, shown, test, truth } from "./support/office";

async function keys(page: Page, ...all: string[]) {
  for (const key of all) await page.keyboard.press(key);
}

/** Has `use` work in a browser with a profile on disk, and then kills all its processes. */
async function untilCrash(office: Office, laptop: Laptop, use: (page: Page) => Promise<void>) {
  const flags = ["--headless", "--no-sandbox", "--remote-debugging-port=0"];
  const quiet = ["--no-first-run", "--disable-background-networking", "--disable-component-update"];
  const profile = `--user-data-dir=${join(office.folder, "profile")}`;
  const browser = spawn(chromium!, [...flags, ...quiet, profile, "about:blank"], {
    detached: true,
    stdio: ["ignore", "ignore", "pipe"],
  });
  try {
    let address = "";
    for await (const line of createInterface(browser.stderr))
      if ((address = /ws:\S+/.exec(line)?.[0] ?? "")) break;
    browser.stderr.resume();
    const page = await (await launcher.connectOverCDP(address)).contexts()[0].newPage();
    await page.goto(`${laptop.origin}/#token=${laptop.token}`);
    await page.locator(".cards a").first().click();
    await expect(truth(page)).toHaveText(/^Saved/);
    await sheet(page).press("Control+End");
    await use(page);
  } finally {
    process.kill(-browser.pid!, "SIGKILL");
    await once(browser, "exit");
  }
}

test("what is said to be kept outlives a browser that is killed at that moment", async ({
  office,
}) => {
  const [ann] = await office.found("Notes:");
  await untilCrash(office, ann, async (page) => {
    await ann.kill();
    await page.keyboard.type(" pay 400");
    await expect(truth(page)).toContainText("8 edits not saved, but kept");
  });
  await ann.up();
  await untilCrash(office, ann, async () => expect(await office.text(ann)).toBe("Notes: pay 400"));
  await untilCrash(office, ann, async () => expect(await office.text(ann)).toBe("Notes: pay 400"));
});

test("all that waited goes in one message, with its formatting", async ({ office }) => {
  const [ann] = await office.found("Notes:");
  const page = await office.open(ann);
  let messages = 0;
  page.on("websocket", (socket) =>
    socket.on("framesent", ({ payload }) => (messages += Number(payload.includes('"edit"')))),
  );
  await ann.kill();
  const [plain, bold] = [" 100014".repeat(10), " due 🌊"];
  await page.keyboard.type(plain);
  await keys(page, "Control+b");
  await page.keyboard.type(`${bold}x`);
  await keys(page, "Backspace");
  await expect(truth(page)).toContainText("78 edits not saved");
  await ann.up();
  await expect(truth(page)).toHaveText(/^Saved/);
  expect([await saved(office, ann), messages]).toEqual([[`Notes:${plain}<bold>${bold}</>`], 1]);
});

test("new, joined and retyped lines are saved once, though the page never heard that they were", async ({
  office,
}) => {
  const [ann] = await office.found(fromMarkdown("1. Rent\n2. Deposit\n3. Notice"));
  const page = await office.open(ann);
  const address = page.url();
  await ann.kill();
  await keys(page, "Control+Home", "Enter", "ArrowUp", "A", "ArrowDown", "End", "Enter", "B");
  await keys(page, "Shift+ArrowRight", "Enter", "End", "Delete", "End", "5");
  await expect(truth(page)).toContainText("7 edits not saved, but kept");
  const typed = await shown(page);
  let isDeaf = true;
  await page.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    peer.onMessage((it) => (isDeaf && !it.includes('"opened"')) || socket.send(it));
  });
  await page.goto("about:blank");
  await ann.up();
  await page.goto(address);
  await expect.poll(() => office.text(ann)).toBe(typed);
  const lines = ["A", "Rent", "B", "DepositNotice5"];
  const before = await saved(office, ann);
  expect(before).toEqual(lines.map((it) => expect.stringMatching(`^number.*: ${it}$`)));
  await page.goto("about:blank");
  isDeaf = false;
  await page.goto(address);
  await expect(truth(page)).toHaveText(/^Saved/);
  expect([await saved(office, ann), await shown(page)]).toEqual([before, typed]);
});

/** Has a "5" kept while the peer is away, then fills the browser's disk. The peer's answers are lost until `reload`. */
async function keepAndFillDisk(office: Office, laptop: Laptop) {
  const page = await office.open(laptop);
  const address = page.url();
  const line = { isDeaf: false, isCut: false, isMute: false, edits: 0 };
  await page.routeWebSocket(/\/live\//, (socket) => {
    if (line.isCut) return socket.close();
    const peer = socket.connectToServer();
    peer.onMessage((it) => (line.isDeaf && !it.includes('"opened"')) || socket.send(it));
    socket.onMessage(
      (it) => (it.includes('"edit"') && ++line.edits && line.isMute) || peer.send(it),
    );
  });
  await page.reload();
  await expect(truth(page)).toHaveText(/^Saved/);
  await laptop.kill();
  await expect(truth(page)).toContainText("not answering");
  await keys(page, "Control+End", "5");
  await expect(truth(page)).toContainText("1 edit not saved, but kept");
  await page.evaluate(() => {
    IDBObjectStore.prototype.put = IDBObjectStore.prototype.delete = () => {
      throw new DOMException("There is no room", "QuotaExceededError");
    };
  });
  line.isDeaf = true;
  const reload = async (meanwhile?: () => Promise<unknown>) => {
    await page.goto("about:blank");
    await meanwhile?.();
    line.isDeaf = line.isMute = false;
    await page.goto(address);
    await expect(truth(page)).toHaveText(/^Saved/);
    await expect(page.locator(".stranded")).toHaveCount(0);
    expect(await shown(page)).toBe(await office.text(laptop));
  };
  return { page, line, reload };
}

test("so is typing that was kept before the browser's disk filled up", async ({ office }) => {
  const [ann] = await office.found("Pay 40");
  const { page, reload } = await keepAndFillDisk(office, ann);
  await keys(page, "6");
  await ann.up();
  await expect.poll(() => office.text(ann)).toBe("Pay 4056");
  await reload();
  expect(await office.text(ann)).toBe("Pay 4056");
});

test("even if it was moved past its author's command while the disk was full", async ({
  office,
}) => {
  const [ann] = await office.found("Pay 40");
  const { line, reload } = await keepAndFillDisk(office, ann);
  line.isCut = true;
  await ann.up();
  await office.insert(ann, 4, "$");
  line.isCut = false;
  await expect.poll(() => office.text(ann)).toBe("Pay $405");
  await reload();
  expect(await office.text(ann)).toBe("Pay $405");
});

test("typing that never left a full disk is not taken for a command's like edit", async ({
  office,
}) => {
  const [ann] = await office.found("Pay 40");
  const { line, reload } = await keepAndFillDisk(office, ann);
  line.isMute = true;
  await ann.up();
  await expect.poll(() => line.edits).toBeGreaterThan(0);
  await reload(() => office.insert(ann, 6, "5"));
  expect(await office.text(ann)).toBe("Pay 4055");
});

test("typing is shown, and not taken for a like edit, if the record of windows is lost", async ({
  office,
}) => {
  const [ann] = await office.found("Pay 40");
  const page = await office.open(ann);
  const address = page.url();
  await page.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage((it) => it.includes('"edit"') || peer.send(it));
  });
  await page.reload();
  await expect(truth(page)).toHaveText(/^Saved/);
  await keys(page, "Control+End", "5");
  await expect(truth(page)).toContainText("1 edit not saved, but kept");
  await page.goto("about:blank");
  await office.insert(ann, 6, "5");
  for (const name of readdirSync(ann.home, { recursive: true, encoding: "utf8" }))
    if (name.endsWith(".queues.record")) rmSync(join(ann.home, name));
  await page.goto(address);
  await expect(page.locator(".stranded ins")).toHaveText("5");
  expect(await office.text(ann)).toBe("Pay 405");
});

for (const isHeard of [true, false])
  test(`typing that a program keeps outrunning is saved once, ${isHeard ? "and" : "though not"} confirmed`, async ({
    office,
  }) => {
    const [ann] = await office.found("Log:\nPay 40");
    const page = await office.open(ann);
    await page.routeWebSocket(/\/live\//, (socket) => {
      const peer = socket.connectToServer();
      socket.onMessage(async (it) => {
        // The last insertion may find the peer stopped.
        if (it.includes('"edit"')) await office.insert(ann, 4, ".").catch(() => {});
        peer.send(it);
      });
      peer.onMessage((it) =>
        !isHeard && it.includes('"type":"saved"') ? socket.close() : socket.send(it),
      );
    });
    await page.reload();
    await expect(truth(page)).toHaveText(/^Saved/);
    await keys(page, "Control+End", "5");
    await expect.poll(() => office.text(ann)).toMatch(/Pay 405$/);
    await expect(truth(page)).toHaveText(/^Saved/);
    expect(await office.text(ann)).toMatch(/^Log:\.+\nPay 405$/);
  });

for (const interruption of ["the line drops", "the peer is killed", "the page is reloaded"])
  test(`so is what follows such typing, if ${interruption} before it is confirmed`, async ({
    office,
  }) => {
    const [ann] = await office.found("Log:\nPay 40\nEnd:");
    const page = await office.open(ann);
    let [isSaved, isOver] = [false, false];
    await page.routeWebSocket(/\/live\//, (socket) => {
      if (isSaved && !isOver) return socket.close();
      const peer = socket.connectToServer();
      socket.onMessage(async (it) => {
        if (it.includes('"edit"') && !isOver) await office.insert(ann, 4, ".");
        peer.send(it);
      });
      peer.onMessage((it) => {
        isSaved ||= it.includes('"type":"saved"');
        if (isSaved && !isOver) void socket.close();
        // The last try hears of nothing that it crossed with.
        else if (it.includes('"type":"steps"') && !isOver) unheard.push(it);
        else for (const message of [...unheard.splice(0), it]) socket.send(message);
      });
      const unheard: (string | Buffer)[] = [];
    });
    await page.reload();
    await expect(truth(page)).toHaveText(/^Saved/);
    await keys(page, "Control+Home", "ArrowDown", "End", "5");
    await expect.poll(() => isSaved).toBe(true);
    await keys(page, "6", "Control+End", "7");
    await expect(truth(page)).toContainText("3 edits not saved, but kept");
    await office.insert(ann, 0, "My ");
    if (interruption === "the peer is killed") await ann.kill().then(() => ann.up());
    if (interruption === "the page is reloaded") await page.reload();
    isOver = true;
    await expect.poll(() => office.text(ann)).toMatch(/^My Log:\.+\nPay 4056\nEnd:7$/);
    await expect(truth(page)).toHaveText(/^Saved/);
    expect(await shown(page)).toBe(await office.text(ann));
    await expect(page.locator(".stranded")).toHaveCount(0);
  });

test("typing that an older release kept under the name localhost is shown", async ({ office }) => {
  const [ann] = await office.found("Pay 40");
  const [page, [{ id }]] = [await office.open(ann), await office.ask(ann, "documents")];
  const [address, byName] = [page.url(), ann.origin.replace("127.0.0.1", "localhost")];
  await page.route(`${byName}/older`, (route) => route.fulfill({ contentType: "text/html" }));
  await page.goto(`${byName}/older`);
  const kept = JSON.stringify({ edits: [[{ at: 6, delete: 0, insert: "5" }]] });
  await page.evaluate(
    ([name, text]) => localStorage.setItem(name, text),
    [`unsaved/${id}/1`, kept],
  );
  await page.goto(address.replace(ann.origin, byName));
  await expect(page.locator(".stranded blockquote")).toHaveText(["5"]);
  await page.getByRole("link", { name: "Go on to Tideline" }).click();
  await expect(sheet(page)).toHaveText("Pay 40");
  await page.goto(address.replace(ann.origin, byName));
  await page.getByRole("button", { name: "Discard" }).click();
  await page.reload();
  await expect(sheet(page)).toHaveText("Pay 40");
  expect(page.url()).toBe(address);
});

test("a window asks before it closes on typing that is still on its way to the disk", async ({
  office,
}) => {
  const [ann] = await office.found("Notes:");
  const page = await office.open(ann);
  const wouldAsk = (words: string) =>
    page.evaluate(async (words) => {
      if (words) document.execCommand("insertText", false, words);
      await null;
      return !dispatchEvent(new Event("beforeunload", { cancelable: true }));
    }, words);
  await ann.kill();
  expect(await wouldAsk(" 400")).toBe(true);
  await expect(truth(page)).toContainText("1 edit not saved, but kept");
  await expect.poll(() => wouldAsk("")).toBe(false);
});

test("a slow read of the disk does not bring back what another window has since saved", async ({
  office,
}) => {
  const [ann] = await office.found("Notes:");
  const typist = await office.open(ann);
  let pass!: () => void;
  const passing = new Promise<void>((resolve) => (pass = resolve));
  await typist.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage(async (it) => (it.includes('"edit"') && (await passing), peer.send(it)));
  });
  await typist.reload();
  await expect(truth(typist)).toHaveText(/^Saved/);
  await keys(typist, "Control+End", "5");
  await expect(truth(typist)).toContainText("1 edit not saved, but kept");

  // The watcher's first read ends only once it has been told that the entry is gone.
  const watcher = await typist.context().newPage();
  await watcher.addInitScript(() => {
    const { getAllKeys } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.getAllKeys = function () {
      const { transaction } = this;
      const hold = (event: Event) => {
        event.stopImmediatePropagation();
        const others = new BroadcastChannel("tideline-typing");
        others.onmessage = ({ data }) => data[1] || transaction.oncomplete!(event);
        Object.assign(window, { others });
      };
      transaction.addEventListener("complete", hold);
      return getAllKeys.call(this);
    };
  });
  await watcher.goto(typist.url());
  await watcher.waitForFunction(() => "others" in window);
  pass();
  await expect(truth(watcher)).toHaveText(/^Saved/);
  expect([await office.text(ann), await shown(watcher)]).toEqual(["Notes:5", "Notes:5"]);
});

/** Leaves typing where the last release kept it, and the page closed. Returns the way to put it there again. */
async function keepAsBefore(page: Page, laptop: Laptop) {
  const bare = await barer(laptop);
  await laptop.kill();
  await page.keyboard.type(" Pay ");
  await keys(page, "Control+b", "4", "0", "0");
  await expect(truth(page)).toContainText("8 edits not saved, but kept");
  await page.route("**/blank", (it) => it.fulfill({ contentType: "text/html", body: "" }));
  await page.goto(`${laptop.origin}/blank`);
  // The names, the texts and their signatures have not changed, only their place and their encryption.
  const [[name, kept]] = await keptIn(page);
  const text = bare(name, kept);
  await putKept(page, name);
  const stranded = { was: "We owe 40", changes: [{ from: 9, to: 9, insert: "5" }] };
  const entries = { [name]: text, [name.replace("unsaved", "stranded")]: JSON.stringify(stranded) };
  const put = () => page.evaluate((entries) => void Object.assign(localStorage, entries), entries);
  await put();
  return put;
}

const leftInLocalStorage = (page: Page) =>
  page.evaluate(() => Object.keys(localStorage).filter((it) => /^(unsaved|stranded)\//.test(it)));

test("typing that the last release kept in localStorage is taken over whole, and once", async ({
  office,
}) => {
  const [ann] = await office.found("Signed.");
  const page = await office.open(ann);
  const address = page.url();
  const putBack = await keepAsBefore(page, ann);
  await ann.up();
  await page.goto(address);
  await expect.poll(() => saved(office, ann)).toEqual(["Signed. Pay <bold>400</>"]);
  await expect(page.locator(".stranded blockquote")).toHaveText("We owe 405");
  await expect.poll(() => leftInLocalStorage(page)).toEqual([]);

  // A crash can undo a removal from there.
  await page.getByRole("button", { name: "Discard" }).click();
  await expect(truth(page)).toHaveText(/^Saved/);
  await putBack();
  await page.reload();
  await expect(truth(page)).toHaveText(/^Saved/);
  await expect.poll(() => leftInLocalStorage(page)).toEqual([]);
  await expect(page.locator(".stranded")).toHaveCount(0);
  expect([await office.text(ann), await keptIn(page)]).toEqual(["Signed. Pay 400", []]);
});

test("a browser that refuses the database keeps the old copy until it is saved", async ({
  office,
}) => {
  const [ann] = await office.found("Signed.");
  const page = await office.open(ann);
  const address = page.url();
  await keepAsBefore(page, ann);
  await page.addInitScript(() => {
    const open = indexedDB.open.bind(indexedDB);
    indexedDB.open = (name) => {
      if (name === "tideline-typing") throw new DOMException("Not allowed", "SecurityError");
      return open(name);
    };
  });
  await ann.up();
  await page.goto(address);
  await expect.poll(() => office.text(ann)).toBe("Signed. Pay 400");
  await expect(page.locator(".stranded blockquote")).toHaveText("We owe 405");
  await expect(page.locator(".stranded")).toContainText("This browser cannot keep it");
  await expect.poll(() => leftInLocalStorage(page)).toEqual([expect.stringMatching(/^stranded/)]);
});

const CLAUSE = "The deposit is 50,000 pounds.\n";
const LEASE = `Rent is due monthly.\n${CLAUSE}Ben gives notice.\nSigned today.`;

/** Changes the figure to a bold 65,000, and adds a word to another clause. */
async function raiseDeposit(page: Page) {
  await keys(page, "Control+Home", "ArrowDown", "End", ...Array(12).fill("ArrowLeft"));
  await keys(page, "Shift+ArrowLeft", "Shift+ArrowLeft", "Control+b", "6", "5", "Control+Home");
  await page.keyboard.type("All ");
}

async function moveClause(office: Office, laptop: Laptop) {
  const [document, at] = [DOCUMENT, LEASE.indexOf(CLAUSE)];
  await office.ask(laptop, "edit", { document, at, delete: CLAUSE.length });
  await office.insert(laptop, LEASE.indexOf("Signed") - CLAUSE.length, CLAUSE);
}

async function expectOffer(office: Office, laptop: Laptop, page: Page) {
  await expect.poll(() => office.text(laptop)).toContain("65");
  await expect(truth(page)).toHaveText(/^Saved/);
  await expect.poll(() => shown(page)).toBe(await office.text(laptop));
  expect((await saved(office, laptop)).join("\n")).toMatch(/^All Rent[^]*<bold>65<\/>/);
  expect((await office.text(laptop)).match(/65/g)).toHaveLength(1);
  const { listed } = await office.ask(laptop, "collisions");
  expect(listed).toMatchObject([{ wordings: [{ text: "The deposit is 65,000 pounds." }] }]);
  await office.ask(laptop, "choose", { collision: listed[0].id, wording: 0 });
  expect((await saved(office, laptop)).filter((it) => it.includes("65"))).toEqual([
    "The deposit is <bold>65</>,000 pounds.",
  ]);
  expect((await office.ask(laptop, "collisions")).total).toBe(0);
}

for (const answer of ["heard", "missed"])
  test(`a figure that was kept while its clause was moved is offered, if its saving is ${answer}`, async ({
    office,
  }) => {
    const [ann, ben] = await office.found(LEASE, { Ben: "editor" });
    const page = await office.open(ben);
    const address = page.url();
    await ben.kill();
    await raiseDeposit(page);
    await page.goto("about:blank");
    await moveClause(office, ann);
    await office.ask(ann, "grant", { who: (await office.laptop("Cy")).key, role: "reader" });
    await ben.up();
    await office.sync(ben, ann);

    let [isDeaf, hasMissed] = [false, answer === "heard"];
    await page.routeWebSocket(/\/live\//, (socket) => {
      const peer = socket.connectToServer();
      socket.onMessage((message) => {
        if (!hasMissed && message.includes('"apart"')) isDeaf = hasMissed = true;
        peer.send(message);
      });
      peer.onMessage((message) => isDeaf || socket.send(message));
    });
    await page.goto(address);
    await expect.poll(() => office.text(ben)).toContain("65");
    if (answer === "missed") {
      await expect(truth(page)).not.toHaveText(/^(Saved|Opening)/);
      await page.goto("about:blank");
      isDeaf = false;
      await page.goto(address);
    }
    await expectOffer(office, ben, page);
  });

test("so is one that was still on its way when the move arrived", async ({ office }) => {
  const [ann, ben] = await office.found(LEASE, { Ben: "editor" });
  const page = await office.open(ben);
  let [passing, pass] = [Promise.resolve(), () => {}];
  await page.routeWebSocket(/\/live\//, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage((message) => void passing.then(() => peer.send(message)));
  });
  await page.reload();
  await expect(truth(page)).toHaveText(/^Saved/);
  passing = new Promise((resolve) => (pass = resolve));
  await raiseDeposit(page);
  await moveClause(office, ann);
  await office.sync(ben, ann);
  pass();
  await expectOffer(office, ben, page);
});

test("so is one that an input method was composing", async ({ office }) => {
  const [ann, ben] = await office.found(LEASE, { Ben: "editor" });
  const page = await office.open(ben);
  await keys(page, "Control+Home", ..."All ", "ArrowDown", "End", ...Array(12).fill("ArrowLeft"));
  await keys(page, "Backspace", "Backspace", "Control+b");
  const method = await inputMethod(page);
  await method.compose("7");
  await expect.poll(() => office.text(ann)).toContain("is 7,000");
  const [clause, text] = [CLAUSE.replace("50", "7"), await office.text(ann)];
  await office.ask(ann, "edit", {
    document: DOCUMENT,
    at: text.indexOf(clause),
    delete: clause.length,
  });
  await office.insert(ann, text.indexOf("Signed") - clause.length, clause);
  await expect.poll(() => office.text(ben)).toContain(`notice.\n${clause}`);
  await method.commit("65");
  await expectOffer(office, ben, page);
});

test("a word is shown as unsaved if a command cuts out its clause while it is composed", async ({
  office,
}) => {
  const [ann] = await office.found(LEASE);
  const page = await office.open(ann);
  const heard = new Promise((resolve) =>
    page.on("websocket", (socket) =>
      socket.on("framereceived", ({ payload }) => payload.includes('"is_own":true') && resolve(0)),
    ),
  );
  await page.reload();
  await expect(truth(page)).toHaveText(/^Saved/);
  await keys(page, "ArrowDown", "End", ...Array(12).fill("ArrowLeft"));
  const method = await inputMethod(page);
  await method.compose("7");
  await expect.poll(() => office.text(ann)).toContain("is 507,000");
  const at = LEASE.indexOf(CLAUSE);
  await office.ask(ann, "edit", { document: DOCUMENT, at, delete: CLAUSE.length + 1 });
  await heard;
  await method.commit("65");
  await expect(page.locator(".stranded ins")).toHaveText("65");
  const text = LEASE.replace(CLAUSE, "");
  await expect.poll(() => shown(page)).toBe(text);
  expect(await office.text(ann)).toBe(text);
});

test("it is shown as unsaved if its author has also edited the document since", async ({
  office,
}) => {
  const [ann, ben] = await office.found(LEASE, { Ben: "editor" });
  const page = await office.open(ben);
  const address = page.url();
  await ben.kill();
  await raiseDeposit(page);
  await page.goto("about:blank");
  await moveClause(office, ann);
  await ben.up();
  await office.insert(ben, LEASE.length, " Ben");
  await office.sync(ben, ann);
  await page.goto(address);
  await expect(page.locator(".stranded ins")).toHaveText("65");
  await expect
    .poll(() => office.text(ben))
    .toBe(`All Rent is due monthly.\nBen gives notice.\n${CLAUSE}Signed today. Ben`);
});

for (const whose of ["its author's", "a colleague's"])
  test(`a figure that only crosses with ${whose} cut and its author's own edit is saved, and marked`, async ({
    office,
  }) => {
    const [ann, ben] = await office.found(LEASE, { Ben: "editor" });
    const page = await office.open(ben);
    let [passing, pass] = [Promise.resolve(), () => {}];
    await page.routeWebSocket(/\/live\//, (socket) => {
      const peer = socket.connectToServer();
      socket.onMessage((message) => void passing.then(() => peer.send(message)));
    });
    await page.reload();
    await expect(truth(page)).toHaveText(/^Saved/);
    passing = new Promise((resolve) => (pass = resolve));
    await raiseDeposit(page);
    await moveClause(office, whose === "a colleague's" ? ann : ben);
    await office.sync(ben, ann);
    await office.insert(ben, LEASE.length, " Ben");
    pass();
    const text = `All Rent is due monthly.65\nBen gives notice.\n${CLAUSE}Signed today. Ben`;
    await expect.poll(() => office.text(ben)).toBe(text);
    await expect(truth(page)).toHaveText(/^Saved/);
    await expect.poll(() => shown(page)).toBe(text);
    expect(JSON.stringify((await office.ask(ben, "collisions")).listed)).toContain("65");
  });
