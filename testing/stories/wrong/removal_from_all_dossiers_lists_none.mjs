#!/usr/bin/env node
// Ann removes Ben from all dossiers in the editor. The dialog closes, and nothing lists what was done. With CONTROL=1 she uses the command line, which does.
// Promise: 38.
// Right result: she is shown the dossiers from which he was removed.
// Cause: the editor's RemoveEverywhere reports only failures.
import { desk, Peer, sleep, verdict, FAULT } from "../lib/desk.mjs";
verdict(await desk(async ({ page, peer, dossier, place }) => {
  const { key } = JSON.parse(new Peer(`${place}/ben`).cli("--json", "id", "--name", "Ben"));
  const { dossier: other } = await peer.ask("dossiers", { name: "harbour", trustees: [] });
  for (const id of [dossier, other]) await peer.ask(`dossiers/${id}/grant`, { who: key, role: "editor", name: "Ben" });
  async function removeInEditor() {
    await page.getByRole("link", { name: /^People/ }).click();
    const press = (name) => page.getByRole("button", { name }).click();
    for (const name of ["Manage Ben", "Remove from all dossiers…", "Remove from 2 dossiers"]) await press(name);
    await page.getByText("This reaches only the dossiers").waitFor({ state: "hidden" });
    await sleep(2000);
    return page.locator("body").innerText();
  }
  const said = FAULT ? await removeInEditor() : peer.cli("revoke", "--everywhere", key, "--yes");
  if (!(await peer.ask(`dossiers/${other}/members`)).removed[key]) throw new Error("Ben was not removed");
  return said.includes("harbour") ? [] : ['Ben was removed from "harbour" too, and nothing says so'];
}));
