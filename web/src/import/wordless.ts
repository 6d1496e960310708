// The changes to a Word file that its text here does not show: to a picture, and to what a reference reads.
// No suggestion can carry them, so each becomes a comment.

import type { RichText } from "../format/formatting";
import { parseStyle } from "../format/styles";
import { backThrough, type Hunk, type Tracked } from "../review/differences";
import { reads, type Shown } from "./docx-references";
import type { Annotation } from "./docx-review";
import type { Embedded } from "./framing";

/** The author of a comment that nobody wrote. */
const THE_FILE = { name: "The Word file" };

/** One reading of a file. */
export interface Contents extends RichText {
  /** The text shows each of these as if its index were the id of an exhibit. */
  pictures: Embedded[];
  references: Shown[];
}

/** A comment that tells of a change. */
function telling({ from, to }: { from: number; to: number }, text: string): Annotation {
  return { from, to, resolved: false, remarks: [{ text, by: THE_FILE }] };
}

/** They are placed on the first reading. `tracked` are the changes to that which are carried over. */
export function wordlessChanges(both: Contents[], hunks: Hunk[], tracked: Tracked[]): Annotation[] {
  return [...ofPictures(both, hunks, tracked), ...ofReferences(both, hunks, tracked)];
}

function ofPictures([old, now]: Contents[], hunks: Hunk[], tracked: Tracked[]): Annotation[] {
  const [gone, told] = [placedPictures(old), [] as Annotation[]];
  for (const { at, picture } of placedPictures(now)) {
    const there = backThrough(hunks, at, at);
    const near = gone.filter(
      ({ at }) =>
        !old.text.slice(Math.min(at, there.to), Math.max(at, there.from)).trim() ||
        (there.from <= at && at <= there.to),
    );
    const same = near.find((it) => looksAlike(it.picture, picture));
    const twin = same ?? near.at(0);
    if (twin) gone.splice(gone.indexOf(twin), 1);
    if (same) continue;
    const what = twin
      ? "The picture here is replaced or altered in the file."
      : "The file has a picture here that this document lacks.";
    told.push(telling(there, `${what} Look at it in Word, since it did not come in.`));
  }
  // A picture goes with the newline before it.
  const isDeleted = (at: number) =>
    tracked.some(({ from, to, insert }) => from < at && at <= to && !insert.includes("\n"));
  for (const { at } of gone.filter(({ at }) => !isDeleted(at)))
    told.push(telling({ from: at, to: at }, "The picture here is deleted or moved in the file."));
  return told;
}

function placedPictures({ spans, pictures }: Contents) {
  return spans.flatMap(({ attribute, from: at, value }) => {
    const style = attribute === "paragraph" ? parseStyle(value) : undefined;
    return style?.kind === "picture" ? { at, picture: pictures[Number(style.exhibit)] } : [];
  });
}

/** Whatever their sizes. */
function looksAlike(one: Embedded, other: Embedded): boolean {
  const framed = ({ framing: { crop, flips, degrees } }: Embedded) => `${crop} ${flips} ${degrees}`;
  return (
    framed(one) === framed(other) &&
    one.bytes.length === other.bytes.length &&
    one.bytes.every((byte, nth) => byte === other.bytes[nth])
  );
}

function ofReferences([old, now]: Contents[], hunks: Hunk[], tracked: Tracked[]): Annotation[] {
  const before = new Map(old.references.map((it) => [it.at, it]));
  return now.references.flatMap((it) => {
    const there = backThrough(hunks, it.at, it.at + 1);
    const twin = there.isExact ? before.get(there.from) : undefined;
    const isRelinked = tracked.some(
      ({ from, to, spans }) =>
        from <= there.from && there.to <= to && spans.some(({ attribute }) => attribute === "link"),
    );
    const isCarried =
      twin && !isRelinked
        ? twin.anchor === it.anchor && (twin.shown === it.shown || reads(it, it.numbers.at(-1)!))
        : it.numbers.some((number) => reads(it, number));
    const text = `The reference here reads “${it.shown}” in the file. That change did not come in.`;
    return isCarried ? [] : telling(there, text);
  });
}
