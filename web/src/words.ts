// How numbers, times and people are put into words.

import { signal } from "@preact/signals";
import type { NameWarning, Person, Standing } from "./peer/types";
import { foldLetters } from "./text/folding";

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

/** Whether this begins as a person's card does, which stands for all her keys. */
export function isCard(typed: string): boolean {
  return typed.startsWith("tideline://card/");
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
const dealt = signal(new Map<string, number>());
const favourite = (key: string) => parseInt(key.slice(0, 4), 16) % TINTS;

/**
 * Gives each of a dossier's people the colour that their key suggests, or else the next that is free.
 * Every laptop deals alike, and a newcomer seldom changes anyone else's colour.
 */
export function dealTints(keys: string[], further: [key: string, chief: string][] = []) {
  const [tints, taken] = [new Map<string, number>(), new Set<number>()];
  for (const key of keys.toSorted()) {
    let tint = favourite(key);
    if (taken.size === TINTS) taken.clear();
    while (taken.has(tint)) tint = (tint + 1) % TINTS;
    taken.add(tint);
    tints.set(key, tint);
  }
  for (const [key, chief] of further) tints.set(key, tints.get(chief) ?? favourite(chief));
  dealt.value = tints;
}

/** The class that gives a person their colour. */
export function tint(key: string): string {
  return `tint-${dealt.value.get(key) ?? favourite(key)}`;
}

/** Puts "Exhibit 2" before "Exhibit 10", alike in every browser's language. */
export const naturally = new Intl.Collator("en", { numeric: true }).compare;

/** A text in lower case, with no accents or ligatures, and one kind of space and of hyphen. The peer searches alike. */
export function fold(text: string): string {
  return foldLetters(text).replace(/\s+/g, " ");
}

/** Whether a text has some words in it, whatever their case and accents. */
export function contains(text: string, words: string): boolean {
  return fold(text).includes(fold(words));
}

export const STANDINGS: Record<Standing, string> = {
  admin: "Admin",
  editor: "Editor",
  reader: "Reader",
  final: "Removed, final",
  contestable: "Removed, not yet final",
  announced: "Removal announced, not yet arrived",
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
