// Three people who type in one paragraph at once, and see each other's keystrokes late.

import type { Page } from "@playwright/test";
import { dice } from "./dice";
import { type Office, sheet, shown } from "./office";

const PARAGRAPH =
  "The harbour was sold in March. Nobody on the council read the deed. The buyer paid in cash. " +
  "A clerk kept the only copy. It has not been seen since.";
const WORDS = "quietly the old pier and its ferry were never meant for sale".split(" ");
const DELAY_MS = 160;
/** The last burst of typing ends, and any mark that it leaves is shown, within this time. */
const AFTERWARDS_MS = 15_000;

interface Plan {
  seed: number;
  durationMs: number;
  /** The sentences in which the person with this index may type. */
  sentencesOf(person: number): number[];
}

const pause = (ms: number) => new Promise((wake) => setTimeout(wake, ms));

/** Counts the keystrokes, and the marks that anyone is shown. Each is settled once counted. */
export async function typeTogether(office: Office, { seed, durationMs, sentencesOf }: Plan) {
  const laptops = await office.found(PARAGRAPH, { Ben: "editor", Cat: "editor" });
  const pages = await Promise.all(laptops.map((laptop) => office.open(laptop).then(delayed)));
  const end = Date.now() + durationMs;
  const typing = pages.map((page, it) => type(page, dice(3 * seed + it), sentencesOf(it), end));

  const panels = pages.map((page) => page.getByRole("complementary", { name: "Collisions" }));
  const marks = new Map<string, string[]>();
  while (Date.now() < end + AFTERWARDS_MS) {
    await pause(300);
    if (!(await Promise.all(panels.map((panel) => panel.isVisible()))).includes(true)) continue;
    const [first] = (await office.ask(laptops[0], "collisions")).listed;
    const settled = first && office.ask(laptops[0], "choose", { collision: first.id });
    const texts = first && [first, ...first.wordings].map(({ text }) => text);
    await settled?.then(() => marks.set(first.id, texts)).catch(() => {});
  }
  const keystrokes = (await Promise.all(typing)).reduce((sum, it) => sum + it);
  return { marks: marks.size, keystrokes, marked: [...marks.values()] };
}

/** Opens the page again, with everything that its peer says about the text held back. */
async function delayed(page: Page): Promise<Page> {
  await page.routeWebSocket(/\/live\//, (socket) =>
    socket.connectToServer().onMessage((it) => setTimeout(() => socket.send(it), DELAY_MS)),
  );
  await page.reload();
  await sheet(page).focus();
  return page;
}

/** Adds a few words at a time, at five keys a second, with the odd slip and a pause in between. */
async function type(page: Page, roll: (below: number) => number, sentences: number[], end: number) {
  let keystrokes = 0;
  while (Date.now() < end) {
    const all = (await shown(page)).split(/(?<=\. )/);
    const index = sentences[roll(sentences.length)];
    const spaces = [...all[index].trimEnd().matchAll(/ /g)].map((space) => space.index);
    const at = all.slice(0, index).join("").length + spaces[roll(spaces.length)];
    await sheet(page).evaluate(placeCursor, at);
    const words = Array.from({ length: 1 + roll(6) }, () => ` ${WORDS[roll(WORDS.length)]}`);
    const keys = [...words.join("")].flatMap((it) => (roll(25) ? it : ["x", "Backspace", it]));
    for (const key of keys) {
      await page.keyboard.press(key);
      await pause(100 + roll(200));
    }
    keystrokes += keys.length;
    await pause(1000 + roll(6000));
  }
  return keystrokes;
}

function placeCursor(content: Element, at: number) {
  const texts = document.createTreeWalker(content, NodeFilter.SHOW_TEXT);
  for (let text; (text = texts.nextNode()); at -= text.textContent!.length)
    if (at <= text.textContent!.length) return getSelection()!.collapse(text, at);
}
