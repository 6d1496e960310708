#!/usr/bin/env node
// Ben makes a document and renames it "draft". Ann then renames it "final offer". His work is excluded, and after `restore --all` it is called "draft": her later name, which counts, is overwritten in silence. One that he deleted and she brought back is likewise deleted again.
// With CONTROL=1 he never renames it.
// Promise: 1, 2, 19.
// Right result: it is called "final offer".
// Cause: tideline content/restored_filing.rs `plan` signs the excluded author's last name or deletion anew, without asking whether a setting that counts came after it.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const ben = await colleague(ann);
  await ben.peer.up();
  try {
    const { op: document } = await ask(ben, "filing", { make: { name: "untitled", text: "We offer 400 pounds." } });
    if (FAULT) await ask(ben, "filing", { rename: { document, name: "draft" } });
    ben.sync();
    await ask(ann, "filing", { rename: { document, name: "final offer" } });
    ann.peer.cli("revoke", ann.dossier, ben.peer.key, "--yes", "--since", document);
  } finally { await ben.peer.kill(); }
  ann.peer.cli("restore", ann.dossier, "--all");
  const names = (await ask(ann, "documents")).map(({ name }) => name).sort().join();
  return names === "final offer,first" ? [] : [`her name is overwritten: the dossier lists ${names}`];
}));
