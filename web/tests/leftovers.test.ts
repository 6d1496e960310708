// Whatever the browser keeps is saved, or is on show until its writer discards it.

import { cpSync, rmSync } from "node:fs";
import { xchacha20poly1305 } from "@noble/ciphers/chacha.js";
import { hexToBytes, managedNonce, utf8ToBytes } from "@noble/ciphers/utils.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { expect, type Page } from "@playwright/test";
import { barer, keptIn, putKept } from "./support/kept";
import type { Laptop } from "./support/laptop";
import { press, sheet, test, truth, visit } from "./support/office";

const banner = (page: Page) => page.getByRole("region", { name: "Typing that is not saved" });

/** Has some typing kept, and leaves the editor for an empty page at its address. */
async function keepAndLeave(page: Page, laptop: Laptop, words: string) {
  await laptop.kill();
  await page.keyboard.insertText(words);
  await expect(truth(page)).toContainText("1 edit not saved, but kept");
  await page.route("**/blank", (it) => it.fulfill({ contentType: "text/html", body: "" }));
  await page.goto(`${laptop.origin}/blank`);
}

test("a long paste that 0.4.0 kept is saved", async ({ office }) => {
  const [ann] = await office.found("Notes:");
  const [{ id }] = await office.ask(ann, "documents");
  const [{ secret, typing_key }, bare] = [await ann.ask("pass"), await barer(ann)];
  const page = await office.open(ann);
  const address = page.url();
  await keepAndLeave(page, ann, "x");
  const [[own, kept]] = await keptIn(page);
  const { operations, last } = JSON.parse(bare(own, kept)).version;
  await putKept(page, own);

  // This is what 0.4.0 stored. It must not follow the editor's code.
  const insert = " The witness said so.".repeat(3000);
  const name = `unsaved/${id}/1790000000000-6f1c0a52-3b7e-4c59-9d0e-2a8f4b6c7d10`;
  const entry = {
    dossier: office.dossier,
    version: { operations, last },
    edits: [[{ at: 6, delete: 0, insert }]],
    formats: [null],
    typedOn: [operations],
    sent: 0,
    passages: [{ was: "Notes:", at: 0, changes: [{ from: 6, to: 6, insert }], spans: [] }],
  };
  const words = utf8ToBytes(`kept ${name} ${JSON.stringify(entry)}`);
  const signature = bytesToHex(hmac(sha256, hexToBytes(secret), words));
  const cipher = managedNonce(xchacha20poly1305)(hexToBytes(typing_key), utf8ToBytes(name));
  const sealed = cipher.encrypt(utf8ToBytes(JSON.stringify({ ...entry, signature })));
  await putKept(page, name, `encrypted:${Buffer.from(sealed).toString("base64")}`);

  await ann.up();
  await page.goto(address);
  await expect.poll(async () => (await office.text(ann)) === `Notes:${insert}`).toBe(true);
  await expect.poll(() => keptIn(page)).toEqual([]);
});

test("a read of the browser's disk that fails is told of, and tried again", async ({ office }) => {
  const [ann] = await office.found("Notes:");
  const page = await office.open(ann);
  const address = page.url();
  await keepAndLeave(page, ann, " pay 400");
  await page.addInitScript(() => {
    const { get } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.get = function (name) {
      if (this.name === "kept" && !("isMended" in window)) throw new DOMException("Unreadable");
      return get.call(this, name);
    };
  });
  await ann.up();
  await page.goto(address);
  const notice = page.getByText("cannot read all that it keeps");
  await expect(notice).toBeVisible();
  await page.evaluate(() => void Object.assign(window, { isMended: true }));
  await expect(sheet(page)).toHaveText("Notes: pay 400");
  await expect(notice).toBeHidden();
});

for (const place of ["its own page", "the first page"]) {
  test(`typing whose document has gone is shown on ${place} until it is discarded`, async ({
    office,
  }) => {
    const [ann] = await office.found("Start.");
    const page = await office.open(ann);
    await ann.kill();
    cpSync(ann.home, `${ann.home}-backup`, { recursive: true });
    await ann.up();
    await office.ask(ann, "edit", { document: "Interview", at: 0, insert: "Account:" });
    await visit(page, "Interview");
    await expect(sheet(page)).toHaveText("Account:");
    await sheet(page).press("Control+End");
    await ann.kill();
    await page.keyboard.type(" 4711");
    await expect(truth(page)).toContainText("5 edits not saved, but kept");
    rmSync(ann.home, { recursive: true });
    cpSync(`${ann.home}-backup`, ann.home, { recursive: true });
    await ann.up();
    await expect(banner(page).getByRole("blockquote")).toHaveText("Account: 4711");

    if (place === "the first page") {
      await visit(page, "Harbour story");
      await visit(page, "Show it");
      await expect(page.getByRole("heading", { name: "Your dossiers" })).toBeVisible();
      await expect(banner(page).getByRole("blockquote")).toHaveText("Account: 4711");
    }
    await press(page, "Discard");
    await expect(banner(page)).toBeHidden();
    await expect.poll(() => keptIn(page)).toEqual([]);
  });
}
