#!/usr/bin/env node
// Cat has used Ann's link, and waits to be let in. The guide has People say "to review" when something waits, and it says nothing.
// With CONTROL=1 nobody has used the link.
// Promise: 82 (People says whose step is next).
// Right result: People has a badge just while someone waits.
// Cause: web/src/screens/Shell.tsx counts only alerts, and a request is none.
import { spawn } from "node:child_process";
import { BIN, desk, Peer, sleep, verdict, FAULT } from "../lib/desk.mjs";
verdict(await desk(async ({ page, peer, dossier, place }) => {
  const cat = new Peer(`${place}/cat`), { key } = JSON.parse(cat.cli("--json", "id", "--name", "Cat"));
  const { link } = JSON.parse(peer.cli("--json", "invite", "case", "--role", "editor", "--name", "Cat"));
  const joining = FAULT ? spawn(BIN, ["--home", cat.home, "join", link], { stdio: "ignore" }) : undefined;
  try {
    const isWaiting = async () => JSON.stringify(await peer.ask(`dossiers/${dossier}/requests`)).includes(key);
    for (let tries = 0; FAULT && !(await isWaiting()); await sleep(100)) if (++tries > 600) throw new Error("Cat's request did not come");
    await page.reload();
    const people = page.getByRole("link", { name: /^People/ });
    await people.waitFor();
    const hasBadge = await people.locator("small").waitFor({ timeout: 4000 }).then(() => true, () => false);
    if (hasBadge === FAULT) return [];
    return [hasBadge ? "People has a badge, though nobody waits" : "Cat waits to be let in, and People has no badge"];
  } finally { joining?.kill("SIGKILL"); }
}));
