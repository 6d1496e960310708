// What a browser keeps of unsaved typing, as any page of the editor's origin can read and write it.

import type { Page } from "@playwright/test";

/** The entries of the documents' queues, by name. */
export function keptIn(page: Page): Promise<[name: string, text: string][]> {
  return page.evaluate(async () => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));
    const database = await result(indexedDB.open("tideline-typing"));
    const store = database.transaction("kept").objectStore("kept");
    const [names, texts] = await Promise.all([result(store.getAllKeys()), result(store.getAll())]);
    database.close();
    const all = names.map((name, index): [string, string] => [String(name), texts[index]]);
    return all.filter(([name]) => name.startsWith("unsaved/"));
  });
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
