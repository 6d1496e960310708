/** Hands the user a file. */
export function download(name: string, content: BlobPart) {
  const href = URL.createObjectURL(new Blob([content], { type: "application/octet-stream" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** A document's name as that of a file. */
export function fileName(name: string, extension: string): string {
  return `${name.replace(/\.(md|txt)$/i, "")}.${extension}`;
}
