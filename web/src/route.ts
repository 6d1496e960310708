// Where the user is. It lives in the address, so that reloading and going back both work.

import { signal } from "@preact/signals";

export type Page =
  "write" | "history" | "changes" | "exhibits" | "search" | "people" | "excluded" | "sync";

export interface Route {
  dossier?: string;
  page?: Page;
  /** The id of a document, or on the page of exhibits that of an exhibit. */
  document?: string;
  /** A stretch of the document to select, in code points, or the page of an exhibit. */
  at?: number;
  length?: number;
  /** The id of a comment or reply to show. It comes after a stretch. */
  remark?: string;
}

export const route = signal(presentRoute());
addEventListener("hashchange", () => (route.value = presentRoute()));

/** `route` follows this a moment later. */
export function presentRoute(): Route {
  const path = location.hash.startsWith("#/") ? location.hash.slice(2) : "";
  if (path === "search") return { page: path };
  const [dossier, page, document, at, length, remark] = path
    .split("/")
    .map((part) => part || undefined);
  const stretch = at ? { at: Number(at), length: Number(length ?? 0) } : {};
  return { dossier, page: page as Page | undefined, document, ...stretch, remark };
}

export function link({ dossier, page, document, at, length, remark }: Route): string {
  return `#/${[dossier, page, document, at, length, remark].filter((part) => part !== undefined).join("/")}`;
}

export function go(to: Route, how: "assign" | "replace" = "assign") {
  location[how](link(to));
}
