#!/usr/bin/env node
// Ben writes "shall not sublet" and "400900", with the "not" and the 400 struck out, and is then removed. His "Export my work" has both as live, and nothing says so. The card under Excluded work shows them as live too.
// Promise: 66, 59, 47.
// Right result: the striking shows, or he is told that it is left out.
// Cause: tideline editor/own_work.rs and content/excluded.rs `Passage` give characters alone, and web/src/screens/Notices.tsx `ownWork` and Excluded.tsx `Card` show those as they come.
import { readFileSync } from "node:fs";
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague } from "../lib/albums.mjs";
import { notices } from "../lib/papers.mjs";
const TEXT = FAULT ? "You shall not sublet. The rent is 400900." : "You shall sublet. The rent is 900.", LIVE = /shall not sublet|400900/;
const spans = (FAULT ? ["not ", "400"] : []).map((it) => ({ attribute: "strike", from: TEXT.indexOf(it) + 1, to: TEXT.indexOf(it) + 1 + it.length, value: 0 }));
verdict(await desk(async (ann) => {
  const ben = await colleague(ann), page = await ann.browser.newPage(), faults = [];
  ann.peer.cli("revoke", ann.dossier, ben.peer.key, "--yes");
  ann.peer.process.kill("SIGSTOP");
  await ben.peer.up();
  try {
    await ask(ben, "filing", { make: { name: "offer", text: TEXT, formats: { values: ["1"], spans } } });
    ann.peer.process.kill("SIGCONT");
    ben.sync();
    await page.goto(`${ben.peer.api}/#token=${ben.peer.token}`);
    await page.locator(".cards a").first().click();
    await page.locator(".cm-content").waitFor();
    const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Export my work").click()]);
    const work = readFileSync(await download.path(), "utf8");
    if (!work.includes("sublet")) throw new Error(work);
    if (LIVE.test(work) && !/strik|struck/i.test(work + (await notices(page)))) faults.push(`his file reads ${JSON.stringify(work)}`);
    await page.getByRole("link", { name: /^Excluded work/ }).click();
    const card = page.locator(".excerpt", { hasText: "sublet" }).first(), shown = await card.textContent();
    if (LIVE.test(shown) && !(await card.locator("s, del").count())) faults.push(`the card reads "${shown}"`);
    return faults;
  } finally { await ben.peer.kill(); }
}));
