// How numbers, times and people are put into words.

import type { NameWarning, Person, Standing } from "./peer/types";

const NUMBERS = new Intl.NumberFormat("en");

export function count(number: number, noun: string): string {
  return `${NUMBERS.format(number)} ${noun}${number === 1 ? "" : "s"}`;
}

/** As in "Ann, Ben and Cat". */
export function listOf(items: string[], joint: "and" | "or" = "and"): string {
  const type = joint === "and" ? "conjunction" : "disjunction";
  return new Intl.ListFormat("en-GB", { type }).format(items);
}

/** Times are only ever claimed, and decide nothing. */
export function claimedTime(seconds?: number | null): string {
  const style = { dateStyle: "medium", timeStyle: "short" } as const;
  return seconds ? new Date(seconds * 1000).toLocaleString(undefined, style) : "";
}

export function isKey(typed: string): boolean {
  return /^[0-9a-f]{64}$/.test(typed);
}

/** The start of a person's key, or all of it if someone else's starts alike. */
export function shownKey({ key, warning }: Person): string {
  return warning === "similar_key" ? key : key.slice(0, 8);
}

/** For where there is room only for plain text. The warning comes first, so that no cut loses it. */
export function nameOf(person: Person): string {
  if (person.warning) return `⚠ ${person.name ?? "Unnamed"} (${shownKey(person)})`;
  return person.name ?? shownKey(person);
}

export const NAME_WARNINGS: Record<NameWarning, string> = {
  similar_key: "Similar key",
  similar_name: "Similar name",
  unreadable: "Hidden characters",
  like_key: "Name imitates a key",
  like_you: "Name imitates “you”",
};

const TINTS = 8;
const tinted = new Map<string, number>();

/** The class that gives a person their colour. They are dealt in turn, so that few share one. */
export function tint(key: string): string {
  if (!tinted.has(key)) tinted.set(key, tinted.size % TINTS);
  return `tint-${tinted.get(key)}`;
}

export const STANDINGS: Record<Standing, string> = {
  admin: "Admin",
  editor: "Editor",
  reader: "Reader",
  final: "Removed, final",
  contestable: "Removed, not yet final",
};

export function shorten(text: string, length: number): string {
  const chars = [...text.slice(0, 2 * length + 2)];
  return chars.length > length ? `${chars.slice(0, length).join("")}…` : text;
}

/** Context that was cut to length, without the half of a word at the cut. */
export function fromWholeWord(text: string): string {
  return `…${text.replace(/^\S{0,20}\s/u, "")}`;
}

export function toWholeWord(text: string): string {
  return `${text.replace(/\s\S{0,20}$/u, "")}…`;
}
