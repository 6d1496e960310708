#!/usr/bin/env node
// The words around a change are cut after 120 characters, with no sign of it, so a deposit of £40,000 is shown as £40. Compare is built alike.
// Promises: 54 (whole words), 63.
// Right result: the figure is whole, or left out.
// Cause: tideline editor/comparison.rs `add` and `bridge` cut at CONTEXT_CHARS, and web/src/screens/Hunks.tsx shows that as it comes.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { colleague, markRead, replace } from "../lib/albums.mjs";
const TERMS = FAULT ? ", on the first day of each period, to the account which the landlord has named to him in writing" : "";
verdict(await desk(async (ann) => {
  const ben = await colleague(ann);
  await markRead(ann);
  replace(ben, "monthly", "weekly");
  ben.sync();
  await ann.page.getByRole("link", { name: "What changed" }).click();
  const shown = await ann.page.locator(".excerpt").first().textContent();
  return /£4(0,?0{0,2})?$/.test(shown) ? [`the passage ends "${shown.slice(-22)}"`] : [];
}, `The rent is due monthly${TERMS}. The new deposit is £40,000 in all.`));
