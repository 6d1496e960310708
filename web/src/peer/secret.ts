// The secret by which this browser and its peer know each other after a restart. It is stored as a key
// that can sign and cannot be read, and it is never sent.

const [DATABASE, STORE, NAME] = ["tideline", "keys", "entry"];
const HMAC = { name: "HMAC", hash: "SHA-256" };

/** The key that this page was given, if the browser had no room to store it. */
let unstored: CryptoKey | undefined;

export async function keepSecret(hex: string) {
  const bytes = Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));
  const key = (unstored = await crypto.subtle.importKey("raw", bytes, HMAC, false, ["sign"]));
  await inStore((store) => store.put(key, NAME));
  unstored = undefined;
}

/** The proof that this browser or its peer gives for a challenge here, unless it was never let in. */
export async function proofBy(
  who: "browser" | "peer",
  challenge: string,
): Promise<string | undefined> {
  const key: CryptoKey | undefined = unstored ?? (await inStore((store) => store.get(NAME)));
  if (!key) return;
  const words = [...(who === "peer" ? [who] : []), location.host, challenge];
  const message = new TextEncoder().encode(words.join(" "));
  const proof = new Uint8Array(await crypto.subtle.sign(HMAC, key, message));
  return Array.from(proof, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

function inStore<T>(act: (store: IDBObjectStore) => IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open(DATABASE);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction(STORE, "readwrite");
      const request = act(transaction.objectStore(STORE));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
      opening.result.close();
    };
  });
}
