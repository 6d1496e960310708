#!/usr/bin/env node
// Ann pastes a new key that lacks its last character into "Replace a lost key". The button stays disabled, and the dialog says nothing of why.
// Promises: 38, 83.
// Right result: the dialog says what is wrong with the key.
// Cause: the editor's ReplaceKey treats a malformed key as an empty field.
import { desk, Peer, sleep, verdict, FAULT } from "../lib/desk.mjs";
verdict(await desk(async ({ page, peer, dossier, place }) => {
  const [lost, fresh] = ["lost", "fresh"].map((home) => JSON.parse(new Peer(`${place}/${home}`).cli("--json", "id", "--name", "Ben")).key);
  await peer.ask(`dossiers/${dossier}/grant`, { who: lost, role: "editor", name: "Ben" });
  await page.getByRole("link", { name: /^People/ }).click();
  for (const name of ["Manage Ben", "Replace a lost key…"]) await page.getByRole("button", { name }).click();
  const dialog = page.getByRole("dialog"), field = dialog.getByLabel("Their new key");
  await field.fill(FAULT ? fresh.slice(0, -1) : fresh);
  await field.blur();
  const isAccepted = () => dialog.getByRole("button", { name: "Replace the key" }).isEnabled();
  const isExplained = async () => /\b64\b|too short|not a key/.test(await dialog.innerText()) || (await dialog.getByRole("alert").allTextContents()).join("");
  for (let tries = 0; tries < 30; tries++, await sleep(100)) if ((await isAccepted()) || (await isExplained())) return [];
  return ["63 characters are refused with no message"];
}));
