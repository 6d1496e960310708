// Reading a folder that is dropped or chosen, and sending its files to the peer in batches.

import { request } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import { address } from "../peer/routes";
import type { AttachedMany, LeftOut } from "../peer/types";
import { LARGEST_BYTES, sizeOf } from "./files";

/** Files go together up to this much, and a longer one by itself. */
const BATCH_BYTES = 16 << 20;
const BATCH_FILES = 256;
/** What systems and programs leave in a folder. The command line has the same list. */
const HIDDEN =
  /^(\.|~\$|(thumbs\.db|desktop\.ini|__macosx|icon\r|\$recycle\.bin|system volume information)$)/i;
const UNREADABLE = "it cannot be read";

/** A file, or what stands in the way of one, by its path. */
export type Found = { path: string } & ({ file: File } | { why: string });

/** What a drop holds, if any of it is a folder. This must be called before the event is over. */
export function foldersIn({ items }: DataTransfer): FileSystemEntry[] | undefined {
  const entries = [...items].flatMap((item) => item.webkitGetAsEntry() ?? []);
  return entries.some(({ isDirectory }) => isDirectory) ? entries : undefined;
}

/** All that is in some files and folders, at any depth. */
export async function walk(entries: FileSystemEntry[]): Promise<Found[]> {
  const within = async (entry: FileSystemEntry): Promise<Found[]> => {
    const path = entry.fullPath.slice(1);
    try {
      if (entry.isFile)
        return [
          {
            path,
            file: await new Promise((...ends) => (entry as FileSystemFileEntry).file(...ends)),
          },
        ];
      const [reader, inside] = [
        (entry as FileSystemDirectoryEntry).createReader(),
        [] as FileSystemEntry[],
      ];
      // Each call gives only some of them.
      const more = () => new Promise<FileSystemEntry[]>((...ends) => reader.readEntries(...ends));
      for (let some; (some = await more()).length;) inside.push(...some);
      return inside.length
        ? await walk(inside)
        : [{ path, why: "it is an empty folder, or cannot be read" }];
    } catch {
      return [{ path, why: UNREADABLE }];
    }
  };
  return (await Promise.all(entries.map(within))).flat();
}

export function chosen(files: Iterable<File>): Found[] {
  return [...files].map((file) => ({ path: file.webkitRelativePath || file.name, file }));
}

/** The files to send, and what is left out. A hidden folder is named once. */
export function plan(found: Found[], takesHidden: boolean) {
  const [files, leftOut] = [[] as [string, File][], new Map<string, string>()];
  let hasHidden = false;
  for (const it of found) {
    const parts = it.path.split("/");
    // What she picked herself is not hidden from her.
    const hidden = parts.findIndex((part, depth) => depth > 0 && HIDDEN.test(part));
    hasHidden ||= hidden >= 0;
    if (hidden >= 0 && !takesHidden)
      leftOut.set(parts.slice(0, hidden + 1).join("/"), "it is hidden, or a system’s own");
    else if ("why" in it) leftOut.set(it.path, it.why);
    else if (it.file.size > LARGEST_BYTES)
      leftOut.set(it.path, `it is larger than ${sizeOf(LARGEST_BYTES)}`);
    else files.push([it.path.toWellFormed().replace(/\p{Cc}/gu, "\ufffd"), it.file]);
  }
  files.sort(([one], [other]) => (one < other ? -1 : 1));
  return { files, hasHidden, leftOut: [...leftOut].map(([name, why]): LeftOut => ({ name, why })) };
}

/** Sends files, and tells of each batch: what became of it, and how many files and bytes it had. */
export async function sendAll(
  dossier: Dossier,
  files: [string, File][],
  signal: AbortSignal,
  tell: (outcome: AttachedMany, files: number, bytes: number) => void,
) {
  const path = address("dossiers/{dossier}/attach-many", { dossier: dossier.id });
  for (let start = 0, end = 0; start < files.length && !signal.aborted; start = end) {
    let bytes = files[end++][1].size;
    while (
      end < files.length &&
      end - start < BATCH_FILES &&
      bytes + files[end][1].size <= BATCH_BYTES
    )
      bytes += files[end++][1].size;
    // One that cannot be read would break off the whole request.
    const read = ([, file]: [string, File]) =>
      (file.size > BATCH_BYTES
        ? file
            .slice(0, 1)
            .arrayBuffer()
            .then(() => file)
        : file.arrayBuffer()
      ).catch(() => undefined);
    const batch = files.slice(start, end);
    const [contents, parts, unread] = [
      await Promise.all(batch.map(read)),
      [] as BlobPart[],
      [] as LeftOut[],
    ];
    batch.forEach(([name, file], nth) => {
      const content = contents[nth];
      if (content)
        parts.push(
          `${JSON.stringify({ name, bytes: content instanceof Blob ? file.size : content.byteLength })}\n`,
          content,
        );
      else unread.push({ name, why: UNREADABLE });
    });
    const outcome = await request<AttachedMany>("POST", path, new Blob(parts), signal);
    tell({ ...outcome, left_out: [...unread, ...outcome.left_out] }, batch.length, bytes);
  }
}
