// How numbers, times and people are put into words.

import type { Person, Standing } from "./peer/types";

const NUMBERS = new Intl.NumberFormat("en");

export function count(number: number, noun: string): string {
  return `${NUMBERS.format(number)} ${noun}${number === 1 ? "" : "s"}`;
}

/** Times are only ever claimed, and decide nothing. */
export function claimedTime(seconds?: number | null): string {
  const style = { dateStyle: "medium", timeStyle: "short" } as const;
  return seconds ? new Date(seconds * 1000).toLocaleString(undefined, style) : "";
}

export function shortKey(key: string): string {
  return key.slice(0, 8);
}

export function nameOf(person: Person): string {
  return person.name ?? shortKey(person.key);
}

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
  contestable: "Removed, contestable",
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
