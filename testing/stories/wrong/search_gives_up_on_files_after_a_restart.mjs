#!/usr/bin/env node
// The peer stops while the first search is reading the exhibits, and starts again. Until the page is reloaded, every search says that sound files "could not be read".
// Right result: they are read again.
import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, search } from "../lib/papers.mjs";

/** Stops each reader that the peer starts, once that has set its limits. Gives a wait for the first, and its process's number. */
async function holdReaders(peer) {
  // A thread that began while strace was attaching would escape it.
  peer.process.kill("SIGSTOP");
  const tracer = spawn("strace", ["-f", "-e", "trace=seccomp", "-e", "inject=seccomp:signal=SIGSTOP", "-p", `${peer.process.pid}`], { stdio: ["ignore", "ignore", "pipe"] });
  const lines = createInterface(tracer.stderr)[Symbol.asyncIterator]();
  const hear = async (pattern) => {
    for (let line; !(line = await lines.next()).done; ) if (pattern.test(line.value)) return pattern.exec(line.value);
    throw new Error(`strace never said ${pattern}`);
  };
  await hear(/attached/);
  peer.process.kill("SIGCONT");
  return async () => +(await hear(/\[pid +(\d+)\] seccomp\(/))[1];
}

verdict(await desk(async (it) => {
  const { page, peer, dossier } = it, faults = [];
  const heldReader = FAULT && (await holdReaders(peer));
  await attach(it, "note.txt", "The heron was paid in cash.");
  const isOfNote = (address) => String(address).includes("/api/search");
  if (FAULT) {
    await page.evaluate((to) => void (location.hash = to), `#/${dossier}/search`);
    await page.getByLabel("Search the dossier").fill("heron");
    const reader = await heldReader();
    if (!/^Max cpu time +20 +20 /m.test(readFileSync(`/proc/${reader}/limits`, "utf8"))) faults.push("the reader is not held to 20 seconds");
    // The page keeps asking while a file is unread. The peer stops as it does so, with the file still at its reader.
    const failed = page.waitForEvent("requestfailed", (request) => isOfNote(request.url()));
    await page.route(isOfNote, (route) => peer.kill().then(() => route.continue()), { times: 1 });
    await failed;
    process.kill(reader, "SIGKILL");
  } else await search(it, "heron");
  await peer.kill();
  const stopped = page.locator("nav").getByText("stopped");
  await stopped.waitFor();
  await peer.up();
  await stopped.waitFor({ state: "hidden" });
  const { hits, gaps } = await search(it, "cash");
  return hits.length ? faults : [...faults, `0 results, and the page says: ${gaps}`];
}));
