#!/usr/bin/env node
// The peer stops while the first search is reading the exhibits, and starts again. Until the page is reloaded, every search says that sound files "could not be read".
// Right result: they are read again.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, search } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const { page, peer, dossier } = it, id = await attach(it, "note.txt", "The heron was paid in cash.");
  const isOfNote = (address) => String(address).includes(`/exhibits/${id}`);
  if (FAULT) {
    // The peer stops just as the page asks for the file.
    await page.route(isOfNote, (route) => peer.kill().then(() => route.continue()), { times: 1 });
    const failed = page.waitForEvent("requestfailed", (request) => isOfNote(request.url()));
    await page.evaluate((to) => void (location.hash = to), `#/${dossier}/search`);
    await page.getByLabel("Search the dossier").fill("heron");
    await failed;
  } else await search(it, "heron");
  await peer.kill();
  const stopped = page.locator("nav").getByText("stopped");
  await stopped.waitFor();
  await peer.up();
  await stopped.waitFor({ state: "hidden" });
  const { hits, gaps } = await search(it, "cash");
  return hits.length ? [] : [`0 results, and the page says: ${gaps}`];
}));
