#!/usr/bin/env node
// While Ann is away, Ben writes an offer, mentions her in a comment on it, and deletes it. She is told of none of that, and marks the rest as read. He brings it back. She is told only that it "is back": none of its words or comments is shown, nor that she has never read it.
// Promise: 54.
// Right result: she is shown the mention, and the text as new, at one of the two times.
// Cause: tideline editor/unread.rs `describe` says nothing of an unlisted document that the reader did not know, so `mark_read` moves its bookmark on. `is_recovered` then takes it for known.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask, colleague, markRead } from "../lib/albums.mjs";
verdict(await desk(async (ann) => {
  const ben = await colleague(ann), cards = [];
  await ben.peer.up();
  try {
    const look = async () => {
      ben.sync();
      cards.push(...(await ask(ann, "unread")).documents.filter(({ name }) => name === "offer"));
      await markRead(ann);
    };
    const { op: document } = await ask(ben, "filing", { make: { name: "offer", text: "We offer 900 pounds." } });
    await ask(ben, "comments", { comment: { document, operations: (await ask(ben, "status")).operations, from: 9, to: 12, text: "@Ann please check this figure." } });
    await ask(ben, "filing", { delete: { document } });
    if (FAULT) await look();
    await ask(ben, "filing", { recover: { document } });
    await look();
    if (!cards.length) throw new Error("the offer is never listed");
    return cards.some(({ remarks }) => remarks.length) ? [] : [`she is never shown the comment, and the offer is ${cards.some((it) => it.is_new) ? "" : "never "}called unread`];
  } finally { await ben.peer.kill(); }
}));
