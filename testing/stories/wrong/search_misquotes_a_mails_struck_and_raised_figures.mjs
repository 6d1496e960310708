#!/usr/bin/env node
// An e-mail strikes out 400 for 900, strikes out a "not", and has 500 with a raised 1. Search quotes "400900", a live "shall not sublet" and "5001". A saved web page is read alike.
// Promise: 55 (a quotation says what the exhibit does, as it now does for a Word file).
// Right result: the striking shows, and the digit stays raised.
// Cause: web/src/exhibits/parser.ts `wordsOfPage` heeds no `s`, `strike`, `del`, `sup` or style. Only word-text.ts was given those.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { attach, search } from "../lib/papers.mjs";
const TERMS = FAULT ? "<s>400</s>900, the deposit 500<sup>1</sup>, and you shall <s>not </s>sublet" : "900, the deposit 500, and you shall sublet";
verdict(await desk(async (ann) => {
  await attach(ann, "offer.eml", `From: ben@example.org\r\nSubject: Offer\r\nMIME-Version: 1.0\r\nContent-Type: text/html; charset=utf-8\r\n\r\n<p>The rent is ${TERMS}.</p>\r\n`);
  const { hits, gaps } = await search(ann, "deposit");
  if (hits.length !== 1) throw new Error(hits.join());
  const isDrawn = await ann.page.locator(".hits :is(s, del)").count();
  const wrong = ["5001", ...(isDrawn ? [] : ["400900", "shall not sublet"])].filter((it) => hits[0].includes(it));
  return wrong.length && !gaps.length ? [`Search quotes ${JSON.stringify(wrong)}`] : [];
}));
