#!/usr/bin/env node
// Dee is removed, and Ann's laptop takes only a part of her long transcript. `tideline excluded` warns of that. The editor's page of excluded work
// offers Restore with no such word. With CONTROL=1 the transcript is short, and comes whole.
// Promises: 19, 85.
// Right result: the page says that this may be only part of what Dee wrote.
// Cause: web/src/screens/Excluded.tsx never reads `caveat`.
import { mkdirSync, writeFileSync } from "node:fs";
import { desk, Peer, verdict, FAULT } from "../lib/desk.mjs";
verdict(await desk(async ({ page, peer, dossier, place }) => {
  const dee = new Peer(`${place}/dee`), { key } = JSON.parse(dee.cli("--json", "id", "--name", "Dee"));
  const { ticket } = await peer.ask(`dossiers/${dossier}/grant`, { who: key, role: "editor", name: "Dee" });
  dee.cli("join", ticket);
  mkdirSync(`${place}/folder`);
  writeFileSync(`${place}/folder/transcript.md`, Array.from({ length: FAULT ? 200_000 : 2 }, (_, nth) => `The witness was asked question ${nth}, and answered.\n`).join(""));
  dee.cli("import", "case", `${place}/folder`);
  peer.cli("revoke", "case", key, "--yes");
  dee.cli("sync", "case", "--with", `${peer.key}@${peer.listen}`);
  const { caveat } = await peer.ask(`dossiers/${dossier}/excluded`);
  if (FAULT && !caveat) throw new Error("the transcript came whole");
  await page.getByRole("link", { name: /^Excluded work/ }).click();
  await page.getByRole("button", { name: /^Restore/ }).first().waitFor({ timeout: 120_000 });
  const shown = await page.locator(".page").innerText();
  return caveat && !/only (a )?part/.test(shown) ? [`Restore is offered with no warning, though the peer says "${caveat}"`] : [];
}));
