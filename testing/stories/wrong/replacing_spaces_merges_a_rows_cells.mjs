#!/usr/bin/env node
// Replace all of the expression `\s{2,}` with a space merges the cells on either side of an empty one, so a figure leaves its column.
// Right result: the row keeps its cells.
import { desk, verdict, FAULT } from "../lib/desk.mjs";
import { sheet } from "../lib/sheets.mjs";
verdict(await desk(async (it) => {
  const row = ["Pilot", FAULT ? "" : "60", "900"];
  const lease = await sheet(it, [["", "The  accounts"], ["row", "Party\tPaid\tOwed"], ["row", row.join("\t")]]);
  const lines = (await lease.replaceAll("\\s{2,}", " ", "re")).split("\n");
  if (lines[0] !== "The accounts") throw new Error(lines[0]);
  const cells = lines[2].split("\t").map((cell) => cell.trim());
  return cells.join() === row.join() ? [] : [`the row's cells are merged: ${JSON.stringify(cells)}`];
}));
