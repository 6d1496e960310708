#!/usr/bin/env node
// Ann deletes Ben's sentence, and then removes him. His "Export my work" lacks the sentence, and does not say so.
// Promise: 66 (the guide: "Export my work gives you all that you wrote").
// Right result: the file has it.
// Cause: tideline editor/own_work.rs reads only the characters that still show.
import { readFileSync } from "node:fs";
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { colleague, replace } from "../lib/albums.mjs";
const SCOOP = "The mayor took 400 pounds.";
verdict(await desk(async (ann) => {
  const ben = await colleague(ann), page = await ann.browser.newPage();
  replace(ben, "First.", `${SCOOP} He denies it.`);
  ben.sync();
  if (FAULT) replace(ann, SCOOP, "");
  ann.peer.cli("revoke", ann.dossier, ben.peer.key, "--yes");
  ben.sync();
  await ben.peer.up();
  try {
    await page.goto(`${ben.peer.api}/#token=${ben.peer.token}`);
    await page.locator(".cards a").first().click();
    await page.locator(".cm-content").waitFor();
    const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Export my work").click()]);
    const work = readFileSync(await download.path(), "utf8");
    return work.includes(SCOOP) ? [] : [`his sentence is not in the file, which reads ${JSON.stringify(work)}`];
  } finally { await ben.peer.kill(); }
}));
