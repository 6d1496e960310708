#!/usr/bin/env node
// Two neighbouring clauses were struck out together, which their exported file cannot show. Ann writes a new clause between them there, and imports it. Her clause is saved struck out, and the import says nothing. So is one that she writes in their place.
// Promise: 68, 47 (as pasted words are never struck out by their neighbours).
// Right result: her clause is live, or the import says that it is struck.
// Cause: tideline content/carried_formats/mod.rs `values` gives new text the striking of both its neighbours, or of all that it replaces, as it does any emphasis.
import { readFileSync, writeFileSync } from "node:fs";
import { spawnSync } from "node:child_process";
import { BIN, desk, sleep, spansOf, verdict, FAULT } from "../lib/desk.mjs";
import { ask, until } from "../lib/albums.mjs";
const CLAUSE = "The tenant shall insure.";
verdict(await desk(async (ann) => {
  const { page } = ann, folder = `${ann.place}/out`, file = `${folder}/first.md`;
  const struck = async () => spansOf(await ask(ann, `history/${ann.first}/1000000000`), "strike").map(([words]) => words).join("");
  await page.getByRole("group", { name: "Formatting" }).waitFor();
  for (const key of ["Control+Home", "ArrowDown", "Shift+ArrowDown", "Shift+End", "Control+Shift+x"]) {
    await page.locator(".cm-content").press(key);
    await sleep(100);
  }
  await until(async () => (await struck()).includes("smoking"), "the clauses are struck out");
  ann.peer.cli("export", ann.dossier, folder);
  writeFileSync(file, readFileSync(file, "utf8").replace(FAULT ? "No smoking" : "Notice", `${CLAUSE}\n$&`));
  const { status, stdout, stderr } = spawnSync(BIN, ["--home", ann.peer.home, "import", ann.dossier, folder], { encoding: "utf8" });
  if (status) throw new Error(stderr);
  const said = (stdout + stderr).trim();
  return (await struck()).includes(CLAUSE) && !/strik|struck/.test(said) ? [`her new clause is struck out, after "${said}"`] : [];
}, "Rent is due.\nNo pets.\nNo smoking.\nNotice is in writing."));
