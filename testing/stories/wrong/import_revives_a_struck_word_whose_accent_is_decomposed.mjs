#!/usr/bin/env node
// The name Müller is struck out of a clause, beside a live word that has an accent too. Another program saves the exported file with its accents decomposed. After the import the name is live, and nothing says so.
// Promise: 68, 47.
// Right result: the name stays struck.
// Cause: the import compares words by their code points, so tideline content/diff replaces both words at once, and content/carried_formats/mod.rs `inherit` does not find the struck one among the new.
import { readFileSync, writeFileSync } from "node:fs";
import { spawnSync } from "node:child_process";
import { BIN, desk, spansOf, verdict, FAULT } from "../lib/desk.mjs";
import { ask } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const { id } = await ann.bring("lease.md", "Es haftet allein J\u00fcrgen ~~M\u00fcller~~ Schmidt."), folder = `${ann.place}/out`, file = `${folder}/lease.md`;
  ann.peer.cli("export", ann.dossier, folder);
  writeFileSync(file, readFileSync(file, "utf8").normalize(FAULT ? "NFD" : "NFC") + " Ende.");
  const { status, stdout, stderr } = spawnSync(BIN, ["--home", ann.peer.home, "import", ann.dossier, folder], { encoding: "utf8" });
  if (status) throw new Error(stderr);
  const lease = await ask(ann, `history/${id}/1000000000`), said = (stdout + stderr).trim();
  const struck = spansOf(lease, "strike").map(([words]) => words.normalize()).join("");
  return struck.includes("M\u00fcller") || /strik|struck/.test(said) ? [] : [`the name is no longer struck, after "${said}"`];
}));
