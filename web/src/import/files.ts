// A file that the user has brought, as a document. Only its name says whether it has formatting: the
// characters of any other file are never taken for that.

import { attachPicture } from "../exhibits/pictures";
import type { RichText } from "../format/formatting";
import type { Dossier } from "../peer/dossier";
import { readText } from "../text/files";
import type { Embedded } from "./docx-body";
import { describeLosses } from "./losses";

export interface Brought extends RichText {
  /** What the user should be told about how it was read. */
  cautions: string[];
}

/**
 * Reads all of the files or none, and only then attaches their pictures. It fails with a message that
 * names a file.
 */
export async function readDocuments(
  dossier: Dossier,
  files: File[],
  readsMarkdown: boolean,
): Promise<Brought[]> {
  const read = await Promise.all(files.map((file) => readDocument(file, readsMarkdown)));
  for (const [index, { spans, pictures = [] }] of read.entries()) {
    const exhibits = new Map<string, string>();
    for (const [number, { bytes, extension }] of pictures.entries()) {
      const name = files[index].name.replace(/\.docx$/i, `, picture ${number + 1}.${extension}`);
      const exhibit = await attachPicture(dossier, new File([bytes], name));
      exhibits.set(`picture ${number}`, `picture ${exhibit}`);
    }
    for (const span of spans) span.value = exhibits.get(span.value) ?? span.value;
  }
  return read;
}

/** The readers are large, and are loaded when they are first needed. */
async function readDocument(
  file: File,
  readsMarkdown: boolean,
): Promise<Brought & { pictures?: Embedded[] }> {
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
  const { losses, ...read } = (await import("./markdown")).fromMarkdown(text);
  return { ...read, cautions: [...cautions, ...describeLosses(losses).map(about)] };
}
