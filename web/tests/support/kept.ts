// What a browser keeps of unsaved typing, as any page of the editor's origin can read and write it.

import type { Page } from "@playwright/test";
import { decrypt, typingKey } from "../../src/peer/secrecy";
import type { Laptop } from "./laptop";

/** The entries of the documents' queues, by name. */
export function keptIn(page: Page, prefix = "unsaved/"): Promise<[name: string, text: string][]> {
  return page.evaluate(async (prefix) => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));
    const database = await result(indexedDB.open("tideline-typing"));
    const store = database.transaction("kept").objectStore("kept");
    const [names, texts] = await Promise.all([result(store.getAllKeys()), result(store.getAll())]);
    database.close();
    const all = names.map((name, index): [string, string] => [String(name), texts[index]]);
    return all.filter(([name]) => name.startsWith(prefix));
  }, prefix);
}

/** Replaces an entry, or with no text removes it. */
export function putKept(page: Page, name: string, text?: string) {
  return page.evaluate(
    async ({ name, text }) => {
      const opening = indexedDB.open("tideline-typing");
      await new Promise((opened) => (opening.onsuccess = opened));
      const transaction = opening.result.transaction("kept", "readwrite");
      if (text) transaction.objectStore("kept").put(text, name);
      else transaction.objectStore("kept").delete(name);
      await new Promise((done) => (transaction.oncomplete = done));
      opening.result.close();
    },
    { name, text },
  );
}

/** A way to turn an entry into what earlier releases kept, which is the same text with no encryption. */
export async function barer(laptop: Laptop): Promise<(name: string, kept: string) => string> {
  typingKey.value = (await laptop.ask("pass")).typing_key;
  return (name, kept) => decrypt(name, kept)!;
}
