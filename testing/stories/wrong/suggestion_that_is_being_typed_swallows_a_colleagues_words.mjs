#!/usr/bin/env node
// Ben adds words to a sentence while Ann types a replacement for it. Her suggestion is not greyed, and accepting it deletes his words.
// Her page's saves are held for a moment, so that his edit always comes between two of them.
// Right result: the suggestion is outdated, as it is if she has stopped typing.
import { desk, FAULT, Peer, verdict } from "../lib/desk.mjs";
import { begin, contract, LEASE, until } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const { page, place } = it, lease = await contract(it, LEASE), ben = await new Peer(`${place}/ben`).up();
  try {
    await ben.ask("join", { ticket: (await lease.ask("grant", { who: ben.key, role: "editor", name: "Ben" })).ticket });
    const isSaved = (words) => until(async () => (await lease.suggestions()).some(({ insert }) => insert.includes(words)), words);
    await begin(page, "Suggesting", "ArrowDown Shift+End");
    await page.keyboard.insertText("The term is two");
    await isSaved("two");
    let release;
    const held = new Promise((done) => (release = done));
    if (FAULT) await page.route("**/suggestions", async (route) => (await held, route.continue()));
    await page.keyboard.insertText(" years.");
    if (!FAULT) await isSaved("years");
    ben.cli("edit", "case", "lease", "--at", `${lease.text().indexOf("one year") + 8}`, "--insert", ", rent free");
    await page.locator(".cm-content", { hasText: "rent free" }).waitFor();
    release();
    await isSaved("years");
    if ((await lease.suggestions()).some(({ is_outdated }) => !is_outdated)) lease.acceptAll();
    return lease.text().includes("rent free") ? [] : [`his words are gone: ${lease.text().split("\n")[1]}`];
  } finally { await ben.kill(); }
}));
