// A file that the user has brought, as a document. Only its name says whether it has formatting: the
// characters of any other file are never taken for that.

import { attachPicture, LARGEST_BYTES } from "../exhibits/pictures";
import type { RichText } from "../format/formatting";
import { spellStyle } from "../format/styles";
import type { Dossier } from "../peer/dossier";
import { readText } from "../text/files";
import type { WordFile } from "./docx";
import { type Embedded, framed, shownWidth } from "./framing";
import { describeLosses, type Loss, PLACE_CHARS } from "./losses";

export interface Brought extends RichText {
  /** What the user should be told about how it was read. */
  cautions: string[];
}

export type Read = Brought & { pictures?: Embedded[]; word?: WordFile };

interface Options {
  readsMarkdown?: boolean;
}

export function isMarkedUp({ tracked, unsuggested, annotations }: WordFile): boolean {
  return tracked.length + unsuggested.length + annotations.length > 0;
}

/** Reads all of the files or none. It fails with a message that names a file. */
export function readDocuments(files: File[], options: Options = {}): Promise<Read[]> {
  return Promise.all(files.map((file) => readDocument(file, options)));
}

/** Attaches what was in sight of each picture, and has the texts show those exhibits. */
export async function attachPictures(dossier: Dossier, files: File[], read: Read[]) {
  for (const [index, document] of read.entries()) await attachOwn(dossier, files[index], document);
}

async function attachOwn(dossier: Dossier, file: File, read: Read) {
  const losses: Loss[] = [];
  for (const [number, picture] of (read.pictures ?? []).entries()) {
    const spans = read.spans.filter((it) => it.value === `picture ${number}`);
    const after = read.text.slice(0, spans[0]?.from).slice(-PLACE_CHARS).trim().toWellFormed();
    const shown = await framed(picture).catch(() => undefined);
    if (!shown || shown.content.size > LARGEST_BYTES) {
      losses.push({ what: "a picture that could not be cropped or turned", after });
      read.spans = read.spans.filter((it) => !spans.includes(it));
      continue;
    }
    if (shown.wasStretched) losses.push({ what: "the stretching of a picture", after });
    const extension = shown.content.type.slice("image/".length);
    const name = file.name.replace(/\.docx$/i, `, picture ${number + 1}.${extension}`);
    const exhibit = await attachPicture(dossier, new File([shown.content], name));
    const value = spellStyle({ kind: "picture", exhibit, width: shownWidth(picture.framing) });
    for (const span of spans) span.value = value;
  }
  read.cautions.push(...describeLosses(losses).map((it) => `“${file.name}”: ${it}`));
}

/** The readers are large, and are loaded when they are first needed. */
async function readDocument(file: File, { readsMarkdown }: Options): Promise<Read> {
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
    const { text, spans, pictures, cautions } = read;
    return { text, spans, pictures, cautions: cautions.map(about), word: read };
  }
  const { text, caution } = await readText(file);
  const cautions = caution ? [caution] : [];
  if (!readsMarkdown || !/\.(md|markdown)$/i.test(file.name)) return { text, spans: [], cautions };
  const { losses, ...read } = (await import("./markdown")).fromMarkdown(text);
  return { ...read, cautions: [...cautions, ...describeLosses(losses).map(about)] };
}
