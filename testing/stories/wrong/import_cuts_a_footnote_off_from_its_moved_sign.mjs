#!/usr/bin/env node
// In an exported file, Ann moves a footnote's † from before a full stop to after it, and imports that. The † becomes a mere character, the note has no reference, and the import says nothing. Word and paper then leave the note out.
// Promise: 68, 67.
// Right result: the sign still refers to its note, or the import says that it does not.
// Cause: tideline content/carried_formats/mod.rs `values` never gives new text a `note`, and only a whole sentence is followed as moved, so a sign that is typed again one place on is new text.
import { readFileSync, writeFileSync } from "node:fs";
import { spawnSync } from "node:child_process";
import { BIN, desk, spansOf, verdict, FAULT } from "../lib/desk.mjs";
import { ask } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const { id } = await ann.bring("lease.md", "The rent is due each month[^1]. It rises each year.\n\nNotice is in writing.\n\n[^1]: It excludes service charges."), folder = `${ann.place}/out`, file = `${folder}/lease.md`;
  ann.peer.cli("export", ann.dossier, folder);
  writeFileSync(file, readFileSync(file, "utf8").replace("month†.", FAULT ? "month.†" : "quarter†."));
  const { status, stdout, stderr } = spawnSync(BIN, ["--home", ann.peer.home, "import", ann.dossier, folder], { encoding: "utf8" });
  if (status) throw new Error(stderr);
  const lease = await ask(ann, `history/${id}/1000000000`), said = (stdout + stderr).trim();
  return spansOf(lease, "note").length || /footnote/.test(said) ? [] : [`nothing refers to the footnote, after "${said}"`];
}));
