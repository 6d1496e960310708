#!/usr/bin/env node
// Ann has Comments open. Ben makes the 400 under a comment into 900. Her text shows that, but the card still quotes 400, however long she waits. She replies "I approve this figure", and the card then quotes 900 above her approval.
// Promise: 52 (as for a new comment, a reply is never on a figure other than the one that its card quotes).
// Right result: the card quotes 900 before she replies.
// Cause: web/src/peer/dossier.ts `hear` reads the comments again only for `catalogue` or `permissions`, which a change of text does not set. Their quotations and positions, and "The text is gone", are stale until then.
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague, replace } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const { page, first: document } = ann, ben = await colleague(ann), quote = page.locator("article.thread .quote");
  const { operations } = await ask(ann, "status");
  await ask(ann, "comments", { comment: { document, operations, from: 4, to: 22, text: "Is this agreed?" } });
  await page.getByRole("button", { name: /^Comments/ }).click();
  await quote.waitFor();
  ben.sync();
  await sleep(2000);
  replace(ben, "400", "900");
  ben.sync();
  await page.locator(".cm-content", { hasText: "900" }).waitFor();
  if (!FAULT) {
    await page.reload();
    await page.getByRole("button", { name: /^Comments/ }).click();
  }
  await sleep(10_000);
  await page.getByRole("button", { name: "Reply" }).click();
  await page.getByLabel("Your reply").fill("I approve this figure.");
  const seen = await quote.textContent();
  await page.getByRole("button", { name: "Reply" }).click();
  await page.locator(".said", { hasText: "I approve" }).waitFor();
  const [{ quote: signed }] = await ask(ann, "comments");
  return seen === signed ? [] : [`her approval is on "${signed}", while the card quoted "${seen}"`];
}, "The rent is 400 pounds a month."));
