#!/usr/bin/env node
// Ann has two windows, on two dossiers. Her peer is killed, she types on in one, is told that the browser
// keeps it, and closes that window. The peer comes back, and the other window reconnects. The typing is not
// saved, and neither that window nor the list of dossiers mentions it. Colleagues and backups go without it
// until she happens to open that dossier in that browser.
// Promises 45 (CHANGELOG: "a closed window's typing is saved by any that is open") and 43.
// Right: the open window saves it, once.
// Cause: web/src/text/rescue.ts:13 looks only among the documents of the dossier on screen.
// CONTROL=1: the other window is on the same dossier.
// Fails with: s after the open window reconnected, the document reads
// Known issue: Unsaved typing
import { desk, sleep, verdict, FAULT } from "../lib/desk.mjs";
const WITHIN_S = 20;
verdict(await desk(async ({ peer, page, context }) => {
  const { dossier } = await peer.ask("dossiers", { name: "harbour", trustees: [] });
  await peer.ask(`dossiers/${dossier}/filing`, { make: { name: "first", text: "Notes." } });
  const [other, shown] = [await context.newPage(), FAULT ? "harbour" : "case"];
  await other.goto(`${peer.api}/#token=${peer.token}`);
  await other.locator(".cards a", { hasText: shown }).click();
  await other.locator(".cm-content").waitFor();

  await peer.kill();
  await page.locator(".cm-content").focus();
  await page.keyboard.press("Control+End");
  await page.keyboard.type(" The source withdrew.");
  await page.getByText("kept in this browser").waitFor();
  await sleep(1000);
  await page.close();
  await peer.up();
  peer.cli("edit", shown, "awake", "--at", "0", "--insert", "Back.");
  await other.getByRole("link", { name: /^awake/ }).waitFor();

  const text = () => peer.cli("cat", "case", "first");
  for (let i = 0; i < WITHIN_S; i++, await sleep(1000)) if (text() === "First. The source withdrew.") return [];
  return [`${WITHIN_S} s after the open window reconnected, the document reads "${text()}"`];
}));
