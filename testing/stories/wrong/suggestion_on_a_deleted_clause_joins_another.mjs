#!/usr/bin/env node
// A proviso is suggested at the end of a clause, which is then deleted. The proviso passes to the clause above.
// Right result: it is outdated, and can only be rejected.
import { desk, FAULT, verdict } from "../lib/desk.mjs";
import { contract, LEASE } from "../lib/returns.mjs";
verdict(await desk(async (it) => {
  const lease = await contract(it, LEASE);
  await lease.suggest("", " The landlord may end this at will.", "Pets are allowed.");
  if (FAULT) await lease.edit("\nPets are allowed.", "");
  if ((await lease.suggestions()).some(({ is_outdated }) => !is_outdated)) lease.acceptAll();
  const line = lease.text().split("\n")[1];
  return line === "The term is one year." ? [] : [`the proviso is on another clause: ${line}`];
}));
