// The peer saves a comment or a suggestion, and its answer never reaches the page.

import { expect, type Page } from "@playwright/test";
import type { Suggestion, Thread } from "../src/peer/types";
import type { Laptop } from "./support/laptop";
import { DOCUMENT, type Office, press, test } from "./support/office";

/** Lets the first post to a route reach the peer, and no later one until it is mended. Nothing is answered. */
async function cutAfterOne(page: Page, path: string) {
  const line = { isSaved: false, isMended: false };
  let isFirst = true;
  await page.route(`**/${path}`, async (route) => {
    if (line.isMended || route.request().method() !== "POST") return route.continue();
    if (isFirst) {
      isFirst = false;
      line.isSaved = (await route.fetch()).ok();
    }
    await route.abort();
  });
  return line;
}

async function waiting(office: Office, laptop: Laptop): Promise<Suggestion[]> {
  return (await office.ask(laptop, "suggestions")).listed;
}

async function said(office: Office, laptop: Laptop): Promise<string[][]> {
  const threads: Thread[] = await office.ask(laptop, "comments");
  return threads.map(({ remarks }) => remarks.map(({ text }) => text));
}

test("a comment and a reply that are sent again are there once, and can be said again", async ({
  office,
}) => {
  const [ann] = await office.found("Pay 400");
  const page = await office.open(ann);
  const send = async (label: string, text: string) => {
    const [line, box] = [await cutAfterOne(page, "comments"), page.getByLabel(`Your ${label}`)];
    const button = page.locator("form", { has: box }).locator("button.primary");
    await box.fill(text);
    await button.click();
    await expect(page.locator("form .failure")).toBeVisible();
    expect(line.isSaved).toBe(true);
    line.isMended = true;
    await button.click();
    await expect(box).toBeHidden();
  };
  for (const key of ["Control+End", "Control+Shift+ArrowLeft", "Control+Alt+m"])
    await page.keyboard.press(key);
  await send("comment", "Too much?");
  for (let round = 0; round < 2; round++) {
    await press(page, "Reply");
    await send("reply", "Yes.");
  }
  expect(await said(office, ann)).toEqual([["Too much?", "Yes.", "Yes."]]);
});

for (const isReloaded of [false, true])
  test(`a suggestion that is typed on is one${isReloaded ? ", after a reload" : ""}`, async ({
    office,
  }) => {
    const [ann] = await office.found("Pets are allowed");
    const page = await office.open(ann);
    await press(page, "Suggesting");
    const line = await cutAfterOne(page, "suggestions");
    await page.keyboard.press("Control+End");
    await page.keyboard.insertText(" indoors");
    await expect.poll(() => line.isSaved).toBe(true);
    const retried = page.waitForRequest((it) => !!it.postData()?.includes("indoors only"));
    await page.keyboard.insertText(" only");
    await retried;
    if (isReloaded) {
      await page.waitForRequest((it) => !!it.postData()?.includes("indoors only"));
      await page.goto("about:blank");
    }
    line.isMended = true;
    if (isReloaded) await page.goBack();
    const words = async () => (await waiting(office, ann)).map(({ insert }) => insert);
    await expect.poll(words).toEqual([" indoors only"]);
  });

test("a suggestion is known by its token after a kill, and once it is answered", async ({
  office,
}) => {
  const [ann] = await office.found("Pets are allowed");
  const requests = [0, 16].map((at) => ({ document: DOCUMENT, at, insert: "*", token: `${at}` }));
  const sendAll = async () => {
    for (const it of requests) await office.ask(ann, "suggestions", it);
  };
  await sendAll();
  await ann.kill();
  await ann.up();
  await sendAll();
  const listed = await waiting(office, ann);
  expect(listed).toHaveLength(2);
  for (const [nth, { op }] of listed.entries())
    await office.ask(ann, "answers", { suggestions: [op], accept: nth === 1 });
  await sendAll();
  expect([await waiting(office, ann), await office.text(ann)]).toEqual([[], "Pets are allowed*"]);
});
