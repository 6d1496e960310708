// The browser's databases, each of which has one store of values by name.

export class Database {
  private connection?: Promise<IDBDatabase>;

  constructor(
    private readonly name: string,
    private readonly store: string,
  ) {}

  /** Runs one transaction, and gives what `act` returned once its reads are answered or its changes are on the disk. */
  async use<T>(mode: IDBTransactionMode, act: (store: IDBObjectStore) => T): Promise<T> {
    const connection = await (this.connection ??= this.connect());
    const transaction = connection.transaction(this.store, mode, { durability: "strict" });
    const result = act(transaction.objectStore(this.store));
    // A write must not wait for another turn of this page, which may be closing. A read must, or Chromium
    // would end it before it has fetched a long value.
    if (mode === "readwrite") transaction.commit();
    return new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(result);
      transaction.onabort = () => reject(transaction.error);
    });
  }

  private connect(): Promise<IDBDatabase> {
    const opening = indexedDB.open(this.name);
    const forget = () => void (this.connection = undefined);
    return new Promise((resolve, reject) => {
      opening.onupgradeneeded = () => opening.result.createObjectStore(this.store);
      opening.onerror = () => (forget(), reject(opening.error));
      opening.onsuccess = () => {
        // The user can clear the site's data at any time.
        opening.result.onclose = forget;
        opening.result.onversionchange = () => (forget(), opening.result.close());
        resolve(opening.result);
      };
    });
  }
}
