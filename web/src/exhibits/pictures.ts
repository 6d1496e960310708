// The pictures that documents show. Each is an exhibit, which is fetched when it is first drawn.

import { exhibitAt } from "../format/styles";
import type { Dossier } from "../peer/dossier";
import type { PastPicture } from "../peer/types";
import { attachFile, contentOf, sizeOf, typeOf } from "./files";

/** Any editor can put a picture in a document, and nobody is asked before it is fetched. */
export const LARGEST_BYTES = 25 * 2 ** 20;

export interface Picture {
  content: Blob;
  /** Where an image element finds it. */
  address: string;
  /** While this is kept, the browser can print the picture without loading it again. */
  image: HTMLImageElement;
  width: number;
  height: number;
}

/** The pictures of one open document. */
export class Pictures {
  /** Those that are ready, by the id of their exhibit. */
  readonly loaded = new Map<string, Picture>();
  /** The names of the exhibits as they last were, by their ids, if the document links to any. */
  names = new Map<string, string>();
  private readonly loading = new Map<string, Promise<Picture>>();
  private isClosed = false;

  /** An earlier version gives the pictures that it had. Otherwise they are the listed exhibits. */
  constructor(
    private readonly dossier: Dossier,
    private readonly ofVersion?: PastPicture[],
  ) {}

  /** Fails with a message for the reader. The next call then tries again. */
  load(exhibit: string): Promise<Picture> {
    if (!this.loading.has(exhibit)) {
      this.loading.set(exhibit, this.fetch(exhibit));
      this.loading.get(exhibit)!.catch(() => this.loading.delete(exhibit));
    }
    return this.loading.get(exhibit)!;
  }

  /** Loads those of some pictures that are on this laptop, since a browser's own Print waits for none. */
  async loadHeld(wanted: string[]) {
    const missing = new Set(wanted.filter((it) => !this.loading.has(it)));
    if (!missing.size) return;
    for (const { id, here } of (await this.dossier.get("exhibits")).exhibits)
      if (here && missing.has(id) && !this.isClosed) await this.load(id).catch(() => undefined);
  }

  /** Has `names` ready for an export, if any of some links leads to an exhibit. */
  async loadNames(links: string[]) {
    if (!links.some(exhibitAt)) return;
    const { exhibits } = await this.dossier.get("exhibits");
    this.names = new Map(exhibits.map(({ id, name }) => [id, name]));
  }

  close() {
    this.isClosed = true;
    for (const { address } of this.loaded.values()) URL.revokeObjectURL(address);
  }

  private async find(exhibit: string): Promise<{ handle: string; bytes: number } | undefined> {
    if (this.ofVersion) return this.ofVersion.find(({ id }) => id === exhibit);
    const { exhibits } = await this.dossier.get("exhibit-tree", { exhibit });
    const listed = exhibits.find(({ id, deleted }) => id === exhibit && !deleted);
    return listed && { handle: listed.id, bytes: listed.bytes };
  }

  private async fetch(exhibit: string): Promise<Picture> {
    const listed = await this.find(exhibit);
    if (!listed) throw new Error("This picture is not among the exhibits.");
    if (listed.bytes > LARGEST_BYTES) throw new Error("This picture is too large to show here.");
    const content = await contentOf(this.dossier, listed.handle).catch(() =>
      Promise.reject(new Error("Nobody who has this picture can be reached just now.")),
    );
    const address = content.type.startsWith("image/") ? URL.createObjectURL(content) : "";
    const image = Object.assign(new Image(), { src: address });
    await image.decode().catch(() => Promise.reject(new Error("This picture is damaged.")));
    const picture = {
      content,
      address,
      image,
      width: image.naturalWidth,
      height: image.naturalHeight,
    };
    this.loaded.set(exhibit, picture);
    return picture;
  }
}

export async function isPicture(file: Blob): Promise<boolean> {
  return (await typeOf(file)).startsWith("image/");
}

/** Attaches a file that `isPicture`, and returns its exhibit's id. */
export async function attachPicture(dossier: Dossier, file: File): Promise<string> {
  if (file.size > LARGEST_BYTES)
    throw new Error(
      `“${file.name}” was not added. A picture in the text can be up to ${sizeOf(LARGEST_BYTES)}.`,
    );
  return attachFile(dossier, file);
}
