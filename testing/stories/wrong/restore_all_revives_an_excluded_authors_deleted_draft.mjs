#!/usr/bin/env node
// Ben writes two drafts, deletes one and renames the other, and all that is excluded. After `restore --all` the deleted draft is listed again, and the other has its first name. The command says nothing of either.
// Promise: 19 (excluded work can be restored).
// Right result: the documents are as he left them, or the command says what it did not restore.
// Cause: tideline content/excluded.rs lists an excluded deletion or renaming of a document only among the `others`, which restoring passes over. Stranded work had the same fault, and was mended alone.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const ben = await colleague(ann);
  ann.peer.cli("revoke", ann.dossier, ben.peer.key, "--yes");
  ann.peer.process.kill("SIGSTOP");
  await ben.peer.up();
  try {
    const make = async (name, text) => (await ask(ben, "filing", { make: { name, text } })).op;
    const kept = await make(FAULT ? "untitled" : "offer", "We offer 400 pounds.");
    if (FAULT) {
      await ask(ben, "filing", { rename: { document: kept, name: "offer" } });
      await ask(ben, "filing", { delete: { document: await make("withdrawn", "We offer 900 pounds.") } });
    }
    ann.peer.process.kill("SIGCONT");
    ben.sync();
  } finally { await ben.peer.kill(); }
  const said = ann.peer.cli("restore", ann.dossier, "--all");
  const names = (await ask(ann, "documents")).map(({ name }) => name).sort().join();
  return names === "first,offer" || /deleted/.test(said) ? [] : [`the dossier lists ${names}, after "${said.trim()}"`];
}));
