// The trustees' screens, for tests that follow each step that they are shown.

import { expect, type Page } from "@playwright/test";
import { agree, dialog, type Office, press, test } from "./office";

export const people = (page: Page) => page.getByRole("list", { name: "People" });
export const trustees = (page: Page) => page.getByRole("region", { name: "Trustees" });
export const situations = (page: Page) => page.locator(".situation");

/** The words of the rule, and the start of a key, which a reader should not need. */
const JARGON =
  /\b(contestable|carried|motion|seat|quorum|uph[eo]lds?|lapsed?|endorse\w*|revo[ck]\w+|adopt\w*|[0-9a-f]{8})\b/;

export function threeTrustees(office: Office, others: Record<string, string> = {}) {
  return office.found("Text.", { Ben: "admin", Cat: "admin", ...others }, ["Ann", "Ben", "Cat"]);
}

/** Checks that a dialog opens with these three sentences, and shows no jargon outside "Details". */
export async function expectGist(page: Page, sentences: (string | RegExp)[]) {
  await expect(dialog(page).locator(".gist dd")).toHaveText(sentences);
  // A fingerprint is twelve random words, and "seat" is among those that it may have.
  const fingerprints = await dialog(page).locator(".fingerprint").allInnerTexts();
  const all = await dialog(page).innerText();
  expect(fingerprints.reduce((text, words) => text.replace(words, ""), all)).not.toMatch(JARGON);
  await photograph(page);
}

/** The same, for what a page says is waiting. */
export async function expectSituation(page: Page, text: string | RegExp) {
  const card = situations(page).filter({ hasText: text });
  await expect(card).toHaveCount(1);
  expect(await card.innerText()).not.toMatch(JARGON);
  await card.scrollIntoViewIfNeeded();
  await photograph(page);
}

/** Presses the button that a page offers, and agrees to what it shows. */
export async function takeStep(page: Page, label: string) {
  await press(page, `${label}…`);
  await agree(page, label);
}

let pictures = 0;

/** Saves what is on screen in the folder that PICTURES names, if any, for a person to look at. */
export async function photograph(page: Page) {
  const folder = process.env.PICTURES;
  if (!folder) return;
  for (const notice of await page.locator(".notice").all())
    await notice.evaluate((it: HTMLElement) => (it.style.visibility = "hidden"));
  await page.screenshot({
    path: `${folder}/${test.info().title.slice(0, 24)} ${++pictures + 100}.png`,
  });
}
