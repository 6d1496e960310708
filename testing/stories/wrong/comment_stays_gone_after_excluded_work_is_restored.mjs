#!/usr/bin/env node
// Ann comments on a clause of Ben's, which `revoke --since` then excludes. She restores it. The clause is back in its place, but her comment says "The text is gone" for good.
// Promise: 52, 19.
// Right result: it quotes the clause again.
// Cause: tideline-core dossier/merge/collision/trail.rs `follow_comment` and retyped.rs follow only text that was deleted or moved, and never read the note that ties a restored copy to its original.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague, textOf } from "../lib/albums.mjs";
const CLAUSE = "The tenant shall not sublet the flat.";
verdict(await desk(async (ann) => {
  const ben = await colleague(ann), { dossier, first: document } = ann;
  const { op } = JSON.parse(ben.peer.cli("--json", "edit", dossier, "first", "--at", "6", "--insert", ` ${CLAUSE}`));
  ben.sync();
  await ask(ann, "comments", { comment: { document, operations: (await ask(ann, "status")).operations, from: 7, to: 7 + CLAUSE.length, text: "We must keep this." } });
  ann.peer.cli("revoke", dossier, ben.peer.key, "--yes", ...(FAULT ? ["--since", op] : []));
  if (FAULT) ann.peer.cli("restore", dossier, "--all");
  if (textOf(ann) !== `First. ${CLAUSE}`) throw new Error(textOf(ann));
  const [{ quote }] = await ask(ann, "comments");
  return quote === CLAUSE ? [] : [`the comment quotes "${quote}"`];
}));
