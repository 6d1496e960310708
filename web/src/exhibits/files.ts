// Getting an exhibit's bytes, and telling what they are.

import { type Problem, request } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import { address } from "../peer/routes";
import type { Attached } from "../peer/types";

/** The peer refuses more. */
export const LARGEST_BYTES = 16 * 2 ** 30;
/** A larger file is fetched only when the user asks. */
export const PREVIEW_BYTES = 100 * 2 ** 20;

export const UNREADABLE =
  "This file cannot be shown. It may be damaged, or protected by a password.";

const EXTENSION = /(?<=.)(\.\w+)?$/;
const SIGNATURE_BYTES = 1024;
/** The only kinds that are shown, by how they begin. A drawing in SVG could hold a script. */
const SIGNATURES = {
  "image/png": /^\x89PNG\r\n\x1a\n/,
  "image/jpeg": /^\xff\xd8\xff/,
  "image/gif": /^GIF8[79]a/,
  "image/webp": /^RIFF.{4}WEBP/s,
  "application/pdf": /^(\xef\xbb\xbf|[\s\0])*%PDF-/,
};

/** Fetches an exhibit if need be. The type of the result goes by its bytes, never by its name. */
export async function contentOf(dossier: Dossier, exhibit: string): Promise<Blob> {
  await dossier.post("exhibits/{exhibit}/fetch", undefined, { exhibit });
  const content = await dossier.get("exhibits/{exhibit}/content", { exhibit });
  return content.slice(0, content.size, await typeOf(content));
}

/** The bytes of an exhibit that is on this laptop, from one place up to another. */
export function rangeOf(
  dossier: Dossier,
  exhibit: string,
  from: number,
  to: number,
): Promise<Blob> {
  return dossier.get("exhibits/{exhibit}/content", { exhibit, from, to });
}

/** The type of such an exhibit, without reading all of it. */
export async function typeOfHeld(dossier: Dossier, exhibit: string): Promise<string> {
  return typeOf(await rangeOf(dossier, exhibit, 0, SIGNATURE_BYTES));
}

/** The type of a file by its first bytes, if it is a kind that is shown. */
export async function typeOf(content: Blob): Promise<string> {
  const start = String.fromCharCode(
    ...new Uint8Array(await content.slice(0, SIGNATURE_BYTES).arrayBuffer()),
  );
  const [type] = Object.entries(SIGNATURES).find(([, signature]) => signature.test(start)) ?? [];
  return type ?? "application/octet-stream";
}

/**
 * Attaches a file under its own name, or the nearest that is free. Returns the exhibit's id. If it is
 * called off, it fails with a message that says whether the file may have gone all the same.
 */
export async function attachFile(
  dossier: Dossier,
  file: File,
  signal?: AbortSignal,
): Promise<string> {
  const failure = (reason: string) => new Error(`“${file.name}” was not added. ${reason}`);
  if (file.size > LARGEST_BYTES) throw failure(`It is larger than ${sizeOf(LARGEST_BYTES)}.`);
  // A folder that is dropped looks like a file until it is read.
  await file
    .slice(0, 1)
    .arrayBuffer()
    .catch(() => Promise.reject(failure("It is a folder, or cannot be read.")));
  const send = (name: string) =>
    request<Attached>(
      "POST",
      address("dossiers/{dossier}/attach", { dossier: dossier.id, name }),
      file,
      signal,
    );
  const sendNumbered = async (problem: Problem) => {
    if (problem.kind !== "conflict") throw problem;
    const filter = file.name.replace(EXTENSION, "");
    const { exhibits } = await dossier.get("exhibit-tree", { filter, limit: 2 ** 31 });
    const taken = new Set(exhibits.map(({ name }) => name.normalize()));
    let name = file.name;
    for (let number = 2; taken.has(name.normalize()); number++)
      name = file.name.replace(EXTENSION, (extension) => ` (${number})${extension}`);
    return send(name);
  };
  if (signal?.aborted) throw failure("");
  const { exhibit } = await send(file.name)
    .catch(sendNumbered)
    .catch(({ message }) => {
      if (!signal?.aborted) throw failure(message);
      throw new Error(
        `“${file.name}” was on its way, so look under Exhibits to see whether it was added.`,
      );
    });
  return exhibit;
}

export function sizeOf(bytes: number): string {
  const units = ["bytes", "KB", "MB", "GB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log2(bytes || 1) / 10));
  const amount = bytes / 2 ** (10 * power);
  return `${amount.toLocaleString("en", { maximumFractionDigits: amount < 10 ? 1 : 0 })} ${units[power]}`;
}
