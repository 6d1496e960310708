#!/usr/bin/env node
// In an exported file, Ann puts a blank line between her three clauses, as Markdown has it, and imports that. They are then numbered 1, 1 and 1, and nothing says so.
// Promise: 48 (numbers run on when items are interrupted), 68.
// Right result: they stay 1, 2 and 3, or the import says that numbers have changed.
// Cause: tideline content/carried_formats/mod.rs `styles` gives a new blank line no style, and does not have the next item continue the numbering, as web/src/editor/running-numbers.ts does in the editor.
import { readFileSync, writeFileSync } from "node:fs";
import { spawnSync } from "node:child_process";
import { BIN, desk, labelled, verdict, FAULT } from "../lib/desk.mjs";
import { ask } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const { id } = await ann.bring("lease.md", "1. The rent is due monthly.\n2. The landlord shall repair.\n3. Notice is in writing."), folder = `${ann.place}/out`, file = `${folder}/lease.md`;
  ann.peer.cli("export", ann.dossier, folder);
  writeFileSync(file, readFileSync(file, "utf8").replaceAll("\n", FAULT ? "\n\n" : " Agreed.\n"));
  const { status, stdout, stderr } = spawnSync(BIN, ["--home", ann.peer.home, "import", ann.dossier, folder], { encoding: "utf8" });
  if (status) throw new Error(stderr);
  const lease = await ask(ann, `history/${id}/1000000000`), said = (stdout + stderr).trim();
  const numbers = labelled(lease.text, lease.formats).filter(Boolean).map((it) => it.split(" ")[0]).join();
  return numbers === "1.,2.,3." || /number/.test(said) ? [] : [`the clauses are numbered ${numbers}, after "${said}"`];
}));
