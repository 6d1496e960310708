#!/usr/bin/env node
// "Invoice 101" is listed under "Unpaid:", and "Invoice 103", which has a comment, under "Paid:". In an exported file, Ann swaps the two. The comment was then on Invoice 101, and nothing said so.
// With CONTROL=1 she leaves them where they are, and changes the last line.
// Promise: 67.
// Right result: the comment stays on Invoice 103.
// Cause: any word with a number was taken for an amount, so each line was corrected into the other.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { ask } from "../lib/albums.mjs";
import { importText } from "../lib/reimports.mjs";
const list = (unpaid, paid) => `Unpaid:\nInvoice ${unpaid}\nPaid:\nInvoice ${paid}\nSigned today.`;
const [TEXT, QUOTE] = [list(101, 103), "Invoice 103"];
verdict(await desk(async (ann) => {
  const { operations } = await ask(ann, "status"), from = TEXT.indexOf(QUOTE);
  await ask(ann, "comments", { comment: { document: ann.first, operations, from, to: from + QUOTE.length, text: "The cheque bounced." } });
  importText(ann, FAULT ? list(103, 101) : TEXT.replace("today", "on Monday"));
  const [{ quote }] = await ask(ann, "comments");
  return quote === QUOTE ? [] : [`the comment is on "${quote}"`];
}, TEXT));
