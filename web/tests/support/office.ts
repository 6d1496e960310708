// People with laptops and browser windows, and the dossier that they share.

import { mkdtempSync, rmSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import {
  test as base,
  type Browser,
  type BrowserContext,
  expect,
  type Page,
} from "@playwright/test";
import type { RichText } from "../../src/format/formatting";
import { toFormats } from "../../src/format/wire";
import { textOf } from "../../src/text/units";
import { Laptop } from "./laptop";

export const DOCUMENT = "Harbour story";

export class Office {
  dossier = "";
  readonly folder = mkdtempSync(join(tmpdir(), "tideline-editor-"));
  /** Exceptions in any page, and whatever its security policy had to stop. */
  readonly errors: string[] = [];
  private readonly laptops: Laptop[] = [];
  private readonly browsers: BrowserContext[] = [];

  constructor(private readonly browser: Browser) {}

  async laptop(name: string, home = join(this.folder, name), kind = Laptop): Promise<Laptop> {
    const laptop = new kind(name, home);
    this.laptops.push(laptop);
    await laptop.up();
    return laptop;
  }

  /** Ann founds a dossier and invites the others, who are then all connected to her. */
  async found(
    first: string | RichText,
    roles: Record<string, string> = {},
    trustees: string[] = [],
  ) {
    const laptops = await Promise.all(
      ["Ann", ...Object.keys(roles)].map((name) => this.laptop(name)),
    );
    const [ann, ...guests] = laptops;
    for (const laptop of laptops) await laptop.ask("identity", { name: laptop.name });
    const keys = laptops.filter(({ name }) => trustees.includes(name)).map(({ key }) => key);
    this.dossier = (
      await ann.ask("dossiers", { name: "The harbour sale", trustees: keys })
    ).dossier;
    const { text, spans } = typeof first === "string" ? { text: first, spans: [] } : first;
    const formats = toFormats(textOf(text), spans);
    await this.ask(ann, "filing", { make: { name: DOCUMENT, text, formats } });
    for (const { key: who, name } of guests) {
      await (keys.includes(who)
        ? this.ask(ann, "name", { who, name })
        : this.ask(ann, "grant", { who, name, role: roles[name] }));
    }
    for (const guest of guests) await this.sync(guest, ann);
    return laptops;
  }

  ask(laptop: Laptop, path: string, body?: object) {
    return laptop.ask(`dossiers/${this.dossier}/${path}`, body);
  }

  sync(one: Laptop, other: Laptop) {
    return one.sync(this.dossier, other);
  }

  /** What a peer has saved. */
  async text(laptop: Laptop, document = DOCUMENT): Promise<string> {
    const bytes = await (
      await laptop.request(`dossiers/${this.dossier}/documents/${document}`)
    ).arrayBuffer();
    return Buffer.from(bytes).toString();
  }

  insert(laptop: Laptop, at: number, insert: string) {
    return this.ask(laptop, "edit", { document: DOCUMENT, at, insert });
  }

  /** A browser window on a laptop's first page. */
  async browse(laptop: Laptop): Promise<Page> {
    const browser = await this.browser.newContext();
    this.browsers.push(browser);
    browser.on("weberror", (error) => this.errors.push(String(error.error().stack)));
    browser.on(
      "console",
      (line) =>
        /Content Security|CodeMirror|update listener/.test(line.text()) &&
        this.errors.push(line.text()),
    );
    const page = await browser.newPage();
    await page.goto(`${laptop.origin}/#token=${laptop.token}`);
    await expect(page.getByRole("heading", { level: 1 })).toBeVisible();
    return page;
  }

  /** A window on the document, with the cursor at its end. */
  async open(laptop: Laptop): Promise<Page> {
    const page = await this.browse(laptop);
    await page.locator(".cards a").first().click();
    await expect(sheet(page)).toBeFocused();
    await expect(truth(page)).not.toHaveText("Opening…");
    await page.keyboard.press("Control+End");
    return page;
  }

  async close() {
    await Promise.all(this.browsers.map((browser) => browser.close()));
    await Promise.all(this.laptops.map((laptop) => laptop.kill()));
    if (!process.env.KEEP_HOMES) rmSync(this.folder, { recursive: true });
  }
}

export const test = base.extend<{ office: Office }>({
  office: async ({ browser }, use) => {
    const office = new Office(browser);
    await use(office);
    const errors = [...office.errors];
    await office.close();
    expect(errors).toEqual([]);
  },
});

export const sheet = (page: Page) => page.locator(".cm-content");
export const truth = (page: Page) => page.getByTestId("truth");
export const dialog = (page: Page) => page.getByRole("dialog");

export function press(page: Page, name: string | RegExp) {
  return page.getByRole("button", { name, exact: true }).last().click();
}

export function visit(page: Page, name: string) {
  return page.getByRole("link", { name }).first().click();
}

export async function manage(page: Page, person: string, choice: string) {
  await visit(page, "People");
  await press(page, `Manage ${person}`);
  await press(page, choice);
}

/** Presses a dialog's button, and waits for that to have worked. */
export async function agree(page: Page, action: string) {
  await dialog(page).getByRole("button", { name: action, exact: true }).click();
  await expect(dialog(page)).toBeHidden();
}

/** The text on screen, for a document that is short enough to be drawn whole. */
export async function shown(page: Page): Promise<string> {
  return (await sheet(page).locator(".cm-line").allTextContents()).join("\n");
}

export async function downloaded(page: Page, button: string): Promise<Buffer> {
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, button)]);
  return readFile(await download.path());
}

/** Types as an input method does: a word that keeps changing, until it is committed. */
export async function inputMethod(page: Page) {
  const browser = await page.context().newCDPSession(page);
  return {
    compose(text: string) {
      const selection = { selectionStart: text.length, selectionEnd: text.length };
      return browser.send("Input.imeSetComposition", { text, ...selection });
    },
    commit: (text: string) => browser.send("Input.insertText", { text }),
  };
}

interface Carried {
  text?: string;
  html?: string;
  file?: { name: string; type: string; bytes: number[] };
}

/** Pastes at the selection, or drops at the end of the text. */
export function transfer(page: Page, how: "paste" | "drop", carried: Carried) {
  return sheet(page).evaluate(
    (sheet, { how, text, html, file }) => {
      const data = new DataTransfer();
      if (text) data.setData("text/plain", text);
      if (html) data.setData("text/html", html);
      if (file)
        data.items.add(new File([new Uint8Array(file.bytes)], file.name, { type: file.type }));
      const { right: clientX, top } = sheet.lastElementChild!.getBoundingClientRect();
      const options = { bubbles: true, cancelable: true };
      sheet.dispatchEvent(
        how === "paste"
          ? new ClipboardEvent(how, { ...options, clipboardData: data })
          : new DragEvent(how, { ...options, dataTransfer: data, clientX, clientY: top + 10 }),
      );
    },
    { how, ...carried },
  );
}

/** Drags the selection to the end of a line. */
export function dragTo(page: Page, line: number) {
  return sheet(page).evaluate((sheet, line) => {
    const { right, top } = sheet.children[line].getBoundingClientRect();
    const [dataTransfer, point] = [new DataTransfer(), { clientX: right, clientY: top + 10 }];
    for (const type of ["dragstart", "drop"])
      sheet.dispatchEvent(
        new DragEvent(type, { dataTransfer, bubbles: true, cancelable: true, ...point }),
      );
  }, line);
}
