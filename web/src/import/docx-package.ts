// The parts of a Word file, and how they refer to each other.

import { unzipSync } from "fflate";
import { LARGEST_BYTES as LARGEST_PICTURE_BYTES } from "../exhibits/pictures";
import { type Element, NOTHING, parseXml } from "./docx-xml";

/** The most XML that is unpacked. The text of a book is a tenth of this. */
const MOST_BYTES = 64 << 20;
/** Pictures beyond this are left out. */
const MOST_PICTURE_BYTES = 256 << 20;
const STORE = /^(customxml\/item\d*|docprops\/(core|app))\.xml$/;

/** By name, in lower case and with forward slashes, since Word pays no heed to either. */
type Files = Record<string, Uint8Array | undefined>;

export class Part {
  readonly root: Element;
  private readonly relationships: Element["attributes"][];

  private constructor(
    private readonly files: Files,
    readonly path: string,
  ) {
    const read = (path: string) => (files[path] ? parseXml(files[path]) : NOTHING);
    const listed = read(path.replace(/[^/]*$/, "_rels/$&.rels")).children;
    [this.root, this.relationships] = [read(path), listed.map(({ attributes }) => attributes)];
  }

  /** The part that holds the body of a file. */
  static main(bytes: Uint8Array): Part {
    return new Part(unpack(bytes), "").related("officeDocument", "word/document.xml");
  }

  /** The part that plays some role for this one. If there is none, its root is empty. */
  related(role: string, usualName = `${role}.xml`): Part {
    const listed = this.relationships.find(({ Type }) => Type?.endsWith(`/${role}`));
    return new Part(this.files, this.resolve(listed?.Target ?? usualName));
  }

  /** The address or the file's name for which this part has an id. */
  target(id: string | undefined): string | undefined {
    return id && this.relationships.find(({ Id }) => Id === id)?.Target;
  }

  at(target: string): Part {
    return new Part(this.files, this.resolve(target));
  }

  file(target: string): Uint8Array | undefined {
    return this.files[this.resolve(target)];
  }

  /** The roots of the parts whose data a content control can be bound to. */
  stores(): Element[] {
    const names = Object.keys(this.files).filter((it) => STORE.test(it));
    return names.map((name) => new Part(this.files, name).root);
  }

  private resolve(target: string): string {
    return decodeURIComponent(
      new URL(target, `file:///${this.path}`).pathname.slice(1),
    ).toLowerCase();
  }
}

/** Only the XML and the pictures, and no more of it than each part declares, so that no file can fill the memory. */
function unpack(bytes: Uint8Array): Files {
  let [total, pictures] = [0, 0];
  const files = unzipSync(bytes, {
    filter({ name, originalSize }) {
      if (/\.(png|jpe?g|gif)$/i.test(name))
        return (
          originalSize <= LARGEST_PICTURE_BYTES && (pictures += originalSize) <= MOST_PICTURE_BYTES
        );
      if (!/\.(xml|rels)$/i.test(name)) return false;
      if ((total += originalSize) > MOST_BYTES) throw new RangeError("It is too large.");
      return true;
    },
  });
  return Object.fromEntries(
    Object.entries(files).map(([name, it]) => [name.toLowerCase().replaceAll("\\", "/"), it]),
  );
}
