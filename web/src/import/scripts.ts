// Raised and lowered digits have characters of their own, without which 10² would read as 102.

import type { Builder } from "./builder";

export type Script = "sup" | "sub";

const LEVEL = "0123456789+-−–=()";
const SHIFTED: Record<Script, string> = { sup: "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁻⁼⁽⁾", sub: "₀₁₂₃₄₅₆₇₈₉₊₋₋₋₌₍₎" };
/** The endings of "1st" and "2e" mean the same on the line as above it. */
const ORDINAL_ENDING = /^\s*(st|nd|rd|th|e|er|re|ème)\s*$/i;

/** The characters for some raised or lowered text. The builder is told if some have none. */
export function inScript(text: string, script: Script | undefined, builder: Builder): string {
  if (!script) return text;
  if (/[\p{L}.,/]/u.test(text) && !ORDINAL_ENDING.test(text))
    builder.omit(script === "sup" ? "the raising of some text" : "the lowering of some text");
  return shiftedDigits(text, script);
}

export function shiftedDigits(text: string, script: Script | undefined): string {
  return script ? text.replace(/./g, (char) => SHIFTED[script][LEVEL.indexOf(char)] ?? char) : text;
}
