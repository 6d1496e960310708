#!/usr/bin/env node
// A clause has "without notice" struck out, which its exported file cannot show. Ann moves that phrase to the end of the same sentence, and imports the file. It is live again, and the import says nothing. Swapping a struck figure with the next cell's does the same.
// Promise: 68, 47.
// Right result: the words stay struck, or the import says that it has revived them.
// Cause: tideline content/carried_formats/mod.rs follows only whole sentences that move, and `inherit` looks for struck words only in the text that replaces them.
import { readFileSync, writeFileSync } from "node:fs";
import { spawnSync } from "node:child_process";
import { BIN, desk, spansOf, verdict, FAULT } from "../lib/desk.mjs";
import { ask } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const { id } = await ann.bring("lease.md", "The tenant shall, ~~without notice,~~ vacate the flat at once."), folder = `${ann.place}/out`, file = `${folder}/lease.md`;
  ann.peer.cli("export", ann.dossier, folder);
  writeFileSync(file, FAULT ? "The tenant shall vacate the flat at once, without notice." : readFileSync(file, "utf8").replace("at once", "by May"));
  const { status, stdout, stderr } = spawnSync(BIN, ["--home", ann.peer.home, "import", ann.dossier, folder], { encoding: "utf8" });
  if (status) throw new Error(stderr);
  const lease = await ask(ann, `history/${id}/1000000000`), said = (stdout + stderr).trim();
  const struck = spansOf(lease, "strike").map(([words]) => words).join("");
  return struck.includes("without notice") || /strik|struck/.test(said) ? [] : [`the words are live again, after "${said}"`];
}));
