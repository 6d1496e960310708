// How this page and its peer know each other. A page that was loaded from whoever had the peer's port
// can use all that the browser stores. So the secret is only in this page's memory, and the key that is
// stored gets it only with the stamp that the peer wrote into this page. Neither is ever sent.

import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Database } from "./database";
import { typingKey } from "./secrecy";
import type { Pass } from "./types";

const [database, NAME] = [new Database("tideline", "keys"), "entry"];
const HMAC = { name: "HMAC", hash: "SHA-256" };

let secret: Uint8Array | undefined;

export function holdSecret(pass: Pass) {
  secret = hexToBytes(pass.secret);
  typingKey.value = pass.typing_key;
}

/** The key can then sign, and cannot be read. */
export async function storeKey(pass: Pass) {
  const bytes = new Uint8Array(hexToBytes(pass.key));
  const key = await crypto.subtle.importKey("raw", bytes, HMAC, false, ["sign"]);
  await database.use("readwrite", (store) => store.put(key, NAME));
}

/** The secret's signature on some words, unless this page has not been let in. */
export function signed(...words: string[]): string | undefined {
  return secret && bytesToHex(hmac(sha256, secret, utf8ToBytes(words.join(" "))));
}

/** The stored key's signature on some words, unless this browser was never let in. */
export async function signedByKey(...words: string[]): Promise<string | undefined> {
  const key: CryptoKey | undefined = (await database.use("readonly", (it) => it.get(NAME))).result;
  const message = new TextEncoder().encode(words.join(" "));
  return key && bytesToHex(new Uint8Array(await crypto.subtle.sign(HMAC, key, message)));
}
