// Starting the workers that parse colleagues' files. They have no network and no token.

import { requireOwnPeer } from "../peer/client";

interface Rules {
  createScriptURL(address: string): string;
}

declare const trustedTypes: { createPolicy(name: string, rules: Rules): Rules } | undefined;

/** A browser checks no hash of a worker, so each is asked for at an address that no cache can hold. */
const FRESH = crypto.randomUUID();
const rules: Rules = { createScriptURL: (address) => `${address}?${FRESH}` };
/** The page's policy allows this one source of scripts, which only this file can use. */
const policy =
  typeof trustedTypes === "undefined" ? rules : trustedTypes.createPolicy("workers", rules);

/** Whoever has taken the port of a stopped peer could otherwise supply the script, and be given the file. */
export async function startWorker(address: string): Promise<Worker> {
  await requireOwnPeer();
  return new Worker(policy.createScriptURL(address), { type: "module" });
}
