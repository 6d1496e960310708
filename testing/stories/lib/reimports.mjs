// Changing a formatted document by way of an exported file.
import { readFileSync, writeFileSync } from "node:fs";
import { spawnSync } from "node:child_process";
import { BIN } from "./desk.mjs";
import { ask } from "./albums.mjs";

/** Brings in some Markdown, exports it, changes that file and imports it: the document, and what the import said. */
export async function reimport(desk, markdown, change) {
  const { id } = await desk.bring("lease.md", markdown), folder = `${desk.place}/out`, file = `${folder}/lease.md`;
  desk.peer.cli("export", desk.dossier, folder);
  const exported = readFileSync(file, "utf8");
  if (change(exported) === exported) throw new Error(exported);
  writeFileSync(file, change(exported));
  const { status, stdout, stderr } = spawnSync(BIN, ["--home", desk.peer.home, "import", desk.dossier, folder], { encoding: "utf8" });
  if (status) throw new Error(stderr);
  return { lease: await ask(desk, `history/${id}/1000000000`), said: (stdout + stderr).trim() };
}

/** Imports a new text of "first", by way of an exported folder. */
export function importText({ peer, dossier, place }, text) {
  peer.cli("export", dossier, `${place}/out`);
  writeFileSync(`${place}/out/first.md`, text);
  peer.cli("import", dossier, `${place}/out`);
}
