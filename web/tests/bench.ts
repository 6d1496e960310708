// The editor on a dossier of two million operations by 300 authors, which bench.jsonl makes.
// It prints figures, and fails only if the text is wrong.

import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { expect, type Page } from "@playwright/test";
import { ATTRIBUTES, type RichText, type Span } from "../src/format/formatting";
import { toFormats } from "../src/format/wire";
import { fromMarkdown } from "../src/import/markdown";
import { textOf } from "../src/text/units";
import { dice } from "./support/dice";
import { type Laptop, TIDELINE } from "./support/laptop";
import { downloaded, type Office, press, test, truth, visit } from "./support/office";

const SENTENCE = "The tide went out at six, and the pier was still for sale. ";
const KEY_PAUSE_MS = 47;
const DRAG_PAUSE_MS = 30;
const LOADS = 5;

/** Times in milliseconds, noted by the page itself. */
interface Stopwatch {
  firstText?: number;
  /** From each key going down, or move of the mouse, to the end of the frame that shows it. */
  paints: number[];
  /** From each edit being sent to its being confirmed as durable. */
  saves: number[];
}
declare const stopwatch: Stopwatch;

function installStopwatch() {
  const stopwatch: Stopwatch = { paints: [], saves: [] };
  Object.assign(window, { stopwatch });
  const afterPaint = (note: (now: number) => void) =>
    requestAnimationFrame(() => {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = () => note(performance.now());
      port2.postMessage(null);
    });
  let cause = 0;
  for (const event of ["keydown", "mousedown", "mousemove"])
    addEventListener(event, ({ timeStamp }) => (cause = timeStamp), true);
  addEventListener(
    "input",
    () => {
      const start = cause;
      afterPaint((now) => stopwatch.paints.push(now - start));
    },
    true,
  );
  const watcher = new MutationObserver(() => {
    if (!document.querySelector(".cm-line")) return;
    watcher.disconnect();
    afterPaint((now) => (stopwatch.firstText = now));
  });
  watcher.observe(document, { childList: true, subtree: true });

  const [{ parse }, { send }] = [JSON, WebSocket.prototype];
  let sent: number | undefined;
  WebSocket.prototype.send = function (message) {
    if (String(message).startsWith('{"type":"edit"')) sent ??= performance.now();
    send.call(this, message);
  };
  JSON.parse = (text) => {
    if (text.startsWith('{"type":"saved"')) {
      stopwatch.saves.push(performance.now() - sent!);
      sent = undefined;
    }
    return parse(text);
  };
}

function report(what: string, times: number[]) {
  const sorted = times.toSorted((one, other) => one - other);
  const [p50, p95, max] = [0.5, 0.95, 1].map((rank) =>
    Number(sorted[Math.ceil(rank * sorted.length) - 1].toFixed(1)),
  );
  const frames = test.info().project.name;
  console.log(
    JSON.stringify({ bench: "editor", frames, what, count: times.length, ms: { p50, p95, max } }),
  );
}

async function reload(page: Page): Promise<number> {
  await page.reload();
  const time = await page.waitForFunction(() => stopwatch.firstText);
  return (await time.jsonValue())!;
}

async function measureLoads(page: Page, laptop: Laptop) {
  const [cold, warm, address] = [[] as number[], [] as number[], page.url()];
  for (let load = 0; load < LOADS; load++) {
    await page.goto("about:blank");
    await laptop.kill("SIGTERM");
    const start = Date.now();
    await laptop.up();
    await page.goto(address);
    const time = await page.waitForFunction(
      () => stopwatch.firstText && performance.timeOrigin + stopwatch.firstText,
    );
    cold.push(Number(await time.jsonValue()) - start);
    await page.waitForTimeout(1000);
    warm.push(await reload(page));
  }
  report("first text, from starting the peer", cold);
  report("first text, with the peer running", warm);
}

/** Keys go down on a schedule, as a person's do, whether or not the page has kept up. */
async function type(page: Page, text: Iterable<string>) {
  await page.evaluate(() => Object.assign(stopwatch, { paints: [], saves: [] }));
  const [keyboard, presses] = [await page.context().newCDPSession(page), [] as Promise<unknown>[]];
  for (const key of text) {
    presses.push(
      keyboard.send("Input.dispatchKeyEvent", {
        type: "keyDown",
        key,
        text: key,
        timestamp: Date.now() / 1000,
      }),
    );
    await new Promise((wake) => setTimeout(wake, KEY_PAUSE_MS));
  }
  await Promise.all(presses);
}

/** What the browser and the machine allow, with no editor at all. */
async function measureFloor(page: Page) {
  await page.goto("data:text/html,<textarea autofocus></textarea>");
  await type(page, SENTENCE.repeat(5));
  report("keystroke to paint, in an empty text box", await page.evaluate(() => stopwatch.paints));
}

async function measureTyping(page: Page, what: string, text: Iterable<string>) {
  await type(page, text);
  await expect(truth(page)).toHaveText(/^Saved/);
  const { paints, saves } = await page.evaluate(() => stopwatch);
  report(`edit sent to confirmed durable, ${what}`, saves);
  report(`keystroke to paint, ${what}`, paints);
}

/** Types from before a removal arrives until after its notice is shown, and returns what it typed. */
async function measureRemoval(office: Office, page: Page, writer: Laptop, admin: Laptop) {
  let [typed, isOver] = ["", false];
  function* keys() {
    while (!isOver) {
      typed += SENTENCE;
      yield* SENTENCE;
    }
  }
  async function remove() {
    await page.waitForTimeout(300);
    const start = Date.now();
    await Promise.all([office.sync(writer, admin), page.getByText("50,000 edits").waitFor()]);
    report("sync begun to notice shown", [Date.now() - start]);
    await page.waitForTimeout(1000);
  }
  await Promise.all([
    measureTyping(page, "while 50,000 operations are excluded", keys()),
    remove().finally(() => (isOver = true)),
  ]);
  return typed;
}

/** The whole cooperative's peak of edits, all in this one document. */
async function measureInCompany(office: Office, page: Page, colleague: Laptop) {
  const edits: Promise<unknown>[] = [];
  const edit = () =>
    edits.push(office.ask(colleague, "edit", { document: "notes", at: 0, insert: "x" }));
  const timer = setInterval(edit, 60_000 / 8000);
  await measureTyping(page, "among 8,000 edits a minute", SENTENCE.repeat(3));
  clearInterval(timer);
  await Promise.all(edits);
  await page.waitForTimeout(1000);
}

async function measureSlider(page: Page, what: string, slider: string) {
  const times = [];
  for (let version = 100_000; version <= 2_000_000; version += 100_000) {
    const start = Date.now();
    await Promise.all([
      page.waitForResponse(/history/),
      page.getByRole("slider", { name: slider }).fill(String(version)),
    ]);
    await page.waitForFunction(() => !document.querySelector('[aria-busy="true"]'));
    times.push(Date.now() - start);
  }
  report(what, times);
}

/** Drags a slider from end to end in three seconds, and times the frames that move it. */
async function measureDrag(page: Page, what: string, slider: string) {
  const { x, y, width, height } = (await page.getByRole("slider", { name: slider }).boundingBox())!;
  const mouse = await page.context().newCDPSession(page);
  const events: Promise<unknown>[] = [];
  const send = (type: "mousePressed" | "mouseMoved" | "mouseReleased", share: number) => {
    const place = { x: x + width * share, y: y + height / 2, timestamp: Date.now() / 1000 };
    events.push(
      mouse.send("Input.dispatchMouseEvent", { type, button: "left", buttons: 1, ...place }),
    );
  };
  await page.evaluate(() => (stopwatch.paints = []));
  send("mousePressed", 0.99);
  for (let percent = 98; percent > 0; percent--) {
    send("mouseMoved", percent / 100);
    await new Promise((wake) => setTimeout(wake, DRAG_PAUSE_MS));
  }
  send("mouseReleased", 0.01);
  await Promise.all(events);
  await page.waitForFunction(() => !document.querySelector('[aria-busy="true"]'));
  report(what, await page.evaluate(() => stopwatch.paints));
}

async function makeHomes(office: Office): Promise<Laptop[]> {
  execFileSync(`${TIDELINE}-lab`, ["run", "tests/bench.jsonl", "--keep", office.folder], {
    stdio: "ignore",
  });
  const laptops = await Promise.all(
    ["p6", "p0"].map((name) => office.laptop(name, join(office.folder, name))),
  );
  office.dossier = (await laptops[0].ask("dossiers"))[0].id;
  await laptops[0].ask("identity", { name: "Writer" });
  return laptops;
}

test("two million operations", async ({ office }) => {
  const [writer, admin] = await makeHomes(office);
  await office.ask(admin, "status");
  const page = await office.open(writer);
  await page.addInitScript(installStopwatch);
  await measureLoads(page, writer);

  const [{ id, length }] = await office.ask(writer, "documents");
  console.log(JSON.stringify({ bench: "editor", characters: length }));
  await page.evaluate(
    (hash) => (location.hash = hash),
    `#/${office.dossier}/write/${id}/${length >> 1}`,
  );
  await page.waitForTimeout(1000);
  await page.keyboard.insertText("🌊");
  await measureTyping(page, "at rest", SENTENCE.repeat(5));

  const typedMeanwhile = await measureRemoval(office, page, writer, admin);
  await measureInCompany(office, page, admin);
  const text = await office.text(writer, "notes");
  expect(text.includes(`🌊${SENTENCE.repeat(5)}${typedMeanwhile}${SENTENCE.repeat(3)}`)).toBe(true);
  await press(page, "File");
  expect(String(await downloaded(page, "Export as plain text")) === text).toBe(true);

  await visit(page, "History");
  await measureSlider(page, "slider moved to version shown", "Version");
  await measureDrag(page, "mouse to paint, dragging the version", "Version");
  await page.getByRole("slider", { name: "Version" }).press("End");
  await press(page, "Compare");
  await measureSlider(page, "slider moved to comparison shown", "From");
  await measureDrag(page, "mouse to paint, dragging a comparison", "From");
  await measureFloor(page);
});

test("two thousand suggestions", async ({ office }) => {
  const line = `${SENTENCE}The pier was sold for 400 pounds.\n`;
  const [writer] = await office.found(line.repeat(2000));
  const page = await office.open(writer);
  await page.addInitScript(installStopwatch);
  const [{ id: document }] = await office.ask(writer, "documents");
  async function typeAt(share: number, what: string) {
    const place = `#/${office.dossier}/write/${document}/${line.length * 2000 * share}`;
    await page.evaluate((hash) => (location.hash = hash), place);
    report(`first text, ${what}`, [await page.waitForTimeout(1000).then(() => reload(page))]);
    await page.waitForTimeout(2000);
    await measureTyping(page, what, SENTENCE.repeat(5));
  }
  await typeAt(0.75, "with no suggestions");
  const { basis, text } = await office.ask(writer, `drafts/${document}`);
  const by = { name: "Lawyer" };
  const changes = [...text.matchAll(/400/g)].map(({ index: at }) => {
    return { at, delete: 3, insert: "975", by };
  });
  await office.ask(writer, "markup", { document, basis, changes, threads: [] });
  await typeAt(0.5, "among 2,000 suggestions");
  const [{ listed }, start] = [await office.ask(writer, "suggestions"), Date.now()];
  const suggestions = listed.map(({ op }: { op: string }) => op);
  await office.ask(writer, "answers", { suggestions, accept: true });
  report(`accepting ${listed.length}`, [Date.now() - start]);
  expect((await office.text(writer)).match(/975/g)).toHaveLength(2000);
});

/** Five thousand numbered paragraphs under headings, each with two emphases. */
function pleading(): RichText {
  const paragraph = `${SENTENCE}The **north pier** was *sold* in March to a firm of no repute. ${SENTENCE}That is all, for now.`;
  return fromMarkdown(`## Particulars\n\n${`1. ${paragraph}\n`.repeat(20)}\n`.repeat(250));
}

/** What an attacker might send: short spans all over the text, which overlap. */
function flooded({ text }: RichText): RichText {
  const roll = dice(1);
  const spans = Array.from({ length: 100_000 }, (_, index): Span => {
    const from = 1 + ((roll(1000) * 1000 + roll(1000)) % (text.length - 20));
    return {
      attribute: ATTRIBUTES[roll(8)],
      from,
      to: from + 1 + roll(16),
      value: `https://example.org/${index}`,
    };
  });
  return { text, spans };
}

test("a formatted megabyte", async ({ office }) => {
  const [writer] = await makeHomes(office);
  const page = await office.open(writer);
  await page.addInitScript(installStopwatch);
  for (const { text, spans } of [{ ...pleading(), spans: [] }, pleading(), flooded(pleading())]) {
    const name = `${text.length} characters in ${spans.length} spans`;
    const make = { name, text, formats: toFormats(textOf(text), spans) };
    const { op: id } = await office.ask(writer, "filing", { make });
    await page.evaluate(
      (hash) => (location.hash = hash),
      `#/${office.dossier}/write/${id}/${text.length >> 1}`,
    );
    const loads = [];
    while (loads.length < LOADS)
      loads.push(await page.waitForTimeout(1000).then(() => reload(page)));
    report(`first text, ${name}`, loads);
    await page.waitForTimeout(1000);
    await measureTyping(page, name, SENTENCE.repeat(5));
    expect((await office.text(writer, name)).includes(SENTENCE.repeat(5))).toBe(true);
  }
  await measureFloor(page);
});
