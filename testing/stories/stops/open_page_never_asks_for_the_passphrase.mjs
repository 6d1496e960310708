#!/usr/bin/env node
// A sealed peer is started again under an open page, and waits for its passphrase. The page goes on saying "Tideline is not answering: is it running?",
// and nothing syncs. With CONTROL=1 Ann reloads the page.
// Promise: 100 (`up` with no terminal waits for the browser).
// Right result: the page asks for the passphrase.
// Cause: the editor looks for a sealed home only when it is loaded.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { BIN, desk, verdict, FAULT } from "../lib/desk.mjs";
verdict(await desk(async ({ page, peer, place }) => {
  await page.locator(".cm-line", { hasText: "First." }).waitFor();
  await peer.kill();
  await page.getByText("Tideline is not answering").first().waitFor();
  writeFileSync(`${place}/passphrase`, "walrus ledger quince harbour\n");
  peer.cli("seal", "--new-passphrase-file", `${place}/passphrase`);
  const words = ["--home", peer.home, "up", "--listen", "127.0.0.1:0", "--api", new URL(peer.api).host, "--no-open", "--no-discovery"];
  peer.process = spawn(BIN, words, { stdio: ["ignore", "ignore", "pipe"] });
  await once(peer.process.stderr, "data");
  if (!(await fetch(peer.api)).ok) throw new Error("the peer does not serve its page");
  if (!FAULT) await page.reload();
  const asks = await page.getByLabel("Passphrase").waitFor({ timeout: 8000 }).then(() => true, () => false);
  return asks ? [] : ["the peer waits for its passphrase, and the open page does not ask for it"];
}));
