// A file that the user has brought, as a document. Only its name says whether it has formatting: the
// characters of any other file are never taken for that.

import type { RichText } from "../format/formatting";
import { readText } from "../text/files";

export interface Brought extends RichText {
  /** What the user should be told about how it was read. */
  cautions: string[];
}

/** Fails with a message that names the file. The readers are large, and loaded when first needed. */
export async function readDocument(file: File, readsMarkdown: boolean): Promise<Brought> {
  const about = (caution: string) => `“${file.name}”: ${caution}`;
  if (/\.docx$/i.test(file.name)) {
    const [{ fromDocx }, bytes] = await Promise.all([import("./docx"), file.arrayBuffer()]);
    const read = await fromDocx(new Uint8Array(bytes)).catch((error) => {
      const cause =
        error instanceof RangeError
          ? "It is too large."
          : "It is damaged, locked with a password, or not a Word document.";
      throw new Error(`“${file.name}” was not added. ${cause}`);
    });
    return { ...read, cautions: read.cautions.map(about) };
  }
  const { text, caution } = await readText(file);
  const cautions = caution ? [caution] : [];
  if (!readsMarkdown || !/\.(md|markdown)$/i.test(file.name)) return { text, spans: [], cautions };
  const { pictures, ...read } = (await import("./markdown")).fromMarkdown(text);
  return { ...read, cautions: pictures ? [...cautions, about("Left out: pictures.")] : cautions };
}
