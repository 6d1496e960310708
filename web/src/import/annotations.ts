// Saving the comments that an imported file has brought.

import type { Text } from "@codemirror/state";
import type { Dossier } from "../peer/dossier";
import { toPoints } from "../text/units";
import type { Annotation } from "./docx-review";

/** A remark of so many characters is within the format's limit, whatever their script. */
const LONGEST_REMARK = /[^]{1,16000}/gu;
const WORD_REACH = 200;

/** A comment needs words, so one between two takes the word before it, or else the next. */
export function wordsFor(text: string, from: number, to: number): [from: number, to: number] {
  const inner = text.slice(from, to);
  if (inner.trim()) return [to - inner.trimStart().length, from + inner.trimEnd().length];
  const end = text.slice(0, from).trimEnd().length;
  const before = /\S*$/u.exec(text.slice(Math.max(0, end - WORD_REACH), end))![0];
  if (before) return [end - before.length, end];
  const first = /\S{1,200}/u.exec(text);
  return first ? [first.index, first.index + first[0].length] : [0, text.length];
}

/** Adds them to a document that has just been made. Returns the remarks that could not be saved. */
export async function annotate(
  dossier: Dossier,
  document: string,
  text: Text,
  annotations: Annotation[],
): Promise<string[]> {
  const unsaved = annotations.flatMap(({ remarks }) => remarks.flatMap(partsOf));
  try {
    const { operations } = await dossier.get("status");
    for (const { remarks, ...range } of annotations) {
      const [from, to] = [range.from, range.to].map((it) => toPoints(text, it));
      let thread: string | undefined;
      for (const words of remarks.flatMap(partsOf)) {
        const request = thread
          ? { reply: { thread, text: words } }
          : { comment: { document, operations, from, to, text: words } };
        const { op } = await dossier.post("comments", request);
        thread ??= op;
        unsaved.shift();
      }
    }
  } catch (error) {
    console.warn(error);
  }
  return unsaved;
}

function partsOf(remark: string): string[] {
  return remark.toWellFormed().match(LONGEST_REMARK) ?? [];
}
