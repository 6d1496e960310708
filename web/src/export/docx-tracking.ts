// Changes as Word tracks them: one text that has the old words and the new, each marked with who changed it.
//
// A line's style is on the newline before it here, and on the mark after it in Word. So a newline that is added or
// deleted is the mark of its own line if that comes or goes whole, and otherwise that of the line above.

import { ChangeSet, type Text } from "@codemirror/state";
import { EMPHASES, type Formatting, shiftSpans, type Span } from "../format/formatting";
import { numberingOf } from "../format/numbering";
import { anchoredLines, citation } from "../format/references";
import { nextStyle, parseStyle, spellStyle } from "../format/styles";
import type { Claim } from "../peer/types";
import type { Tracked } from "../review/differences";
import { textOf } from "../text/units";
import { type Paragraph, paragraphsOf, type Revision, type Run } from "./paragraphs";

interface Stretch {
  from: number;
  to: number;
  /** Where it starts in the old text, if it is only formatted otherwise. */
  was?: number;
  revision: Revision;
}

/**
 * The text with some changes in it, its paragraphs, and what takes a position of the old text to it. Word cannot
 * show two changes to the same words, so any that overlaps an earlier one is `left`.
 */
export function withTracking(old: Text, before: Formatting, all: Tracked[]) {
  const [taken, left] = [[] as Tracked[], [] as Tracked[]];
  for (const it of all.toSorted((one, other) => one.from - other.from || one.to - other.to))
    (it.from < (taken.at(-1)?.to ?? 0) ? left : taken).push(it);
  const keepsWords = (it: Tracked) => old.sliceString(it.from, it.to) === it.insert;
  const added = taken.filter((it) => !keepsWords(it));
  const changes = ChangeSet.of(
    added.map(({ to, insert }) => ({ from: to, insert: textOf(insert) })),
    old.length,
  );
  const [text, spans, stretches] = [changes.apply(old), [] as Span[], [] as Stretch[]];
  const restyled = new Map<number, Paragraph["former"]>();
  const { items, clauses } = numberingOf(old, before);
  let growth = 0;
  for (const it of taken) {
    const { by, insert } = it;
    const [from, to] = [it.from + growth, it.to + growth];
    const line = old.lineAt(it.from);
    const own = before.at("paragraph", line.from);
    const style = it.spans.findLast((span) => span.attribute === "paragraph" && !span.from);
    const addsLines = it.from === it.to && insert.includes("\n");
    if (style && it.from === line.from && (keepsWords(it) || it.to <= line.to)) {
      spans.push(...shiftSpans([{ ...style, to: 1 }], from));
      if (!addsLines) restyled.set(text.lineAt(from).number, { style: parseStyle(own), by });
    }
    const inside = it.spans.flatMap((span) =>
      span.to > 1 ? { ...span, from: span.from || 1 } : [],
    );
    if (keepsWords(it)) {
      spans.push(...shiftSpans(inside, from));
      if (inside.some(({ attribute }) => attribute !== "paragraph"))
        stretches.push({ from, to, was: it.from, revision: { kind: "format", by } });
      continue;
    }
    for (const { index } of insert.matchAll(/\n/g)) {
      const pushesDown = it.to === line.from && index === insert.lastIndexOf("\n");
      const value = pushesDown ? own : spellStyle(nextStyle(parseStyle(own)));
      spans.push({ attribute: "paragraph", from: to + index + 1, to: to + index + 2, value });
    }
    spans.push(...shiftSpans(inside, to));
    stretches.push({ from, to, revision: { kind: "del", by } });
    stretches.push({ from: to, to: to + insert.length, revision: { kind: "ins", by } });
    growth += insert.length;
  }
  // Rejecting must give each item its number back, though a change comes between it and the one before.
  let above = 0;
  const firsts = new Set<number>();
  const given = spans.filter(({ to }) => to <= text.length + 1);
  const mapped = before.map(changes);
  const styled = mapped.set(given);
  const isNumbered = (line: number) =>
    parseStyle(styled.at("paragraph", text.line(line).from)).kind === "number";
  const carried = [...items].flatMap(([number, count]): Span[] => {
    const { from } = old.line(number);
    const [style, at] = [
      parseStyle(before.at("paragraph", from)),
      from && changes.mapPos(from - 1, 1) + 1,
    ];
    const [last, line] = [above, (above = text.lineAt(at).number)];
    if (count === 1 && style.kind === "number" && !style.depth) firsts.add(line);
    if (!from || !taken.length || style.kind !== "number" || style.depth || style.start) return [];
    const isUnheaded = count === 2 && firsts.has(last) && !isNumbered(last);
    const isParted = [...restyled.keys()].some((it) => last <= it && it < line);
    const start = count > 1 && !isUnheaded ? "+" : isParted ? 1 : undefined;
    return [
      { attribute: "paragraph", from: at, to: at + 1, value: spellStyle({ ...style, start }) },
    ];
  });
  const formatting = mapped.set(carried).set(given);
  const paragraphs = paragraphsOf(text, formatting);
  for (const number of firsts) paragraphs[number - 1].wasFirst = true;
  for (const [number, former] of restyled) paragraphs[number - 1].former = former;
  // As in Word, a reference reads as it did until the changes are accepted, and its field is updated.
  const anchored = anchoredLines(old, before);
  for (const { reference } of paragraphs.flatMap(({ runs }) => runs)) {
    const clause = reference && clauses.get(anchored.get(reference.anchor)!);
    if (clause) reference.reading = citation(clause, reference.isShort);
  }
  for (const it of stretches) mark(text, paragraphs, before, it);
  return {
    text,
    paragraphs,
    taken,
    left,
    place: (at: number, side: number) => changes.mapPos(at, side),
  };
}

function mark(
  text: Text,
  all: Paragraph[],
  before: Formatting,
  { from, to, was, revision }: Stretch,
) {
  for (
    let number = text.lineAt(from).number;
    from < to && number <= text.lineAt(to).number;
    number++
  ) {
    const [line, paragraph] = [text.line(number), all[number - 1]];
    if (from < line.from && revision.kind !== "format") paragraph.head = revision;
    let end = line.from;
    paragraph.runs = paragraph.runs.flatMap((run): Run[] => {
      const start = end;
      end += run.text.length;
      const [first, last] = [Math.max(start, from), Math.min(end, to)];
      if (first >= last) return [run];
      const part = (from: number, to: number) => ({
        ...run,
        text: run.text.slice(from - start, to - start),
      });
      const slot = was === undefined ? undefined : was + first - from + 1;
      const former = slot === undefined ? undefined : EMPHASES.filter((it) => before.at(it, slot));
      const changed = { ...part(first, last), revision: { ...revision, former } };
      return [part(start, first), changed, part(last, end)].filter(({ text }) => text);
    });
  }
}

/** A paragraph as Word has it: what becomes of its mark, and which paragraphs give it its style after and before. */
export interface Ending {
  mark?: Revision;
  accepted: Paragraph;
  rejected: Paragraph;
  by?: Claim;
}

/** For the paragraphs of the body, or of one footnote. */
export function endingsOf(story: Paragraph[]): Map<Paragraph, Ending> {
  const endings = story.map((it): Ending => ({ accepted: it, rejected: it }));
  const isAll = ({ runs }: Paragraph, { kind }: Revision) =>
    runs.every(({ text, revision }) => revision?.kind === kind || !text.replaceAll("\t", ""));
  const isRow = (nth: number) => story[nth]?.style.kind === "row";
  for (let nth = story.length - 1; nth >= 0; nth--) {
    const { head } = story[nth];
    if (!head) continue;
    const isFree = isAll(story[nth], head) && !endings[nth].mark;
    const keepsOwn = nth < story.length - 1 || isRow(nth) || isRow(nth - 1) || !nth;
    if (isFree && keepsOwn) endings[nth].mark = head;
    else if (nth && (!isRow(nth - 1) || isAll(story[nth - 1], head))) endings[nth - 1].mark = head;
  }
  // Paragraphs that run together have the style of the last one's mark in Word, and of the first here.
  for (const [nth, ending] of endings.entries()) {
    const above = endings[nth - 1];
    if (!above?.mark || isRow(nth - 1) || isRow(nth)) continue;
    const side = above.mark.kind === "del" ? "accepted" : "rejected";
    if (above[side] === story[nth - 1] && isAll(story[nth - 1], above.mark)) continue;
    [ending[side], ending.by] = [above[side], above.mark.by];
  }
  return new Map(story.map((it, nth) => [it, endings[nth]]));
}
