#!/usr/bin/env node
// Ben accepts Ann's suggestion while she is still typing it, and the rest of her sentence goes into the wrong place.
// Her page's saves are held for a moment, so that his answer always comes between two of them.
// Right result: once all is accepted, the sentence reads as she typed it.
import { desk, FAULT, Peer, verdict } from "../lib/desk.mjs";
import { begin, contract, LEASE, until } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const { page, place } = it, lease = await contract(it, LEASE), ben = await new Peer(`${place}/ben`).up();
  try {
    await ben.ask("join", { ticket: (await lease.ask("grant", { who: ben.key, role: "editor", name: "Ben" })).ticket });
    const isSaved = (words) => until(async () => (await lease.suggestions()).some(({ insert }) => insert.includes(words)), words);
    await begin(page, "Suggesting", "End");
    await page.keyboard.insertText(" It is paid");
    await isSaved("paid");
    await until(() => ben.cli("suggestions", "case").includes("paid"), "Ben has it");
    let release;
    const held = new Promise((done) => (release = done));
    await page.route("**/suggestions", async (route) => (await held, route.continue()));
    await page.keyboard.insertText(" on the first");
    if (FAULT) {
      ben.cli("accept", "case", "--all");
      const agreed = (line) => [...line.childNodes].filter((it) => it.nodeName !== "INS").map((it) => it.textContent).join("");
      await until(async () => (await page.locator(".cm-line").first().evaluate(agreed)).includes("It is paid"), "the acceptance shows");
    }
    await page.keyboard.insertText(" day");
    release();
    await isSaved("day");
    await page.keyboard.insertText(" of May.");
    await isSaved("May");
    lease.acceptAll();
    const [line] = lease.text().split("\n");
    return line === "The rent is 400 pounds. It is paid on the first day of May." ? [] : [`her sentence reads: ${line}`];
  } finally { await ben.kill(); }
}));
