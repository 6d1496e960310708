// The tracked changes and comments of a Word file.
//
// A file that has changes is read twice, with all of them rejected and with all accepted. Each reading notes where
// every run's words went, so what lies between the runs that both have is exactly what was changed.

import type { Claim } from "../peer/types";
import { type Hunk, jointly } from "../review/differences";
import type { Builder, Point } from "./builder";
import type { Part } from "./docx-package";
import { Element, NOTHING } from "./docx-xml";

/** A comment on a stretch of the text, with its replies. */
export interface Annotation<Place = number> {
  from: Place;
  to: Place;
  resolved: boolean;
  remarks: { text: string; by: Claim }[];
}

/** Some words of one run, where one reading has them. */
export interface Piece {
  /** The same in both readings. */
  key: string;
  from: number;
  to: number;
  /** Who added or deleted them, if anyone did. */
  by?: Claim;
  /** Who changed their formatting, or their paragraph's. */
  restyler?: Claim;
}

/** One reading of a file. */
export interface Reading {
  text: string;
  pieces: Piece[];
  /** Where a change that may have no words was passed, such as that of a paragraph's end. */
  marks: { at: number; by: Claim }[];
}

export const SHOWN = ["w:ins", "w:moveTo", "w:cellIns"];
export const UNSHOWN = ["w:del", "w:moveFrom", "w:cellDel"];
const OPPOSITES = new Map<string, string>([
  ...SHOWN.map((it, nth) => [it, UNSHOWN[nth]] as const),
  ...UNSHOWN.map((it, nth) => [it, SHOWN[nth]] as const),
  ["w:delText", "w:t"],
  ["w:delInstrText", "w:instrText"],
]);
const SIGNS = new Map([
  ["w:tab", "\t"],
  ["w:br", "\n"],
  ["w:cr", "\n"],
  ["w:noBreakHyphen", "\u2011"],
  ["w:sym", "[a symbol]"],
  ["m:oMath", "[an equation]"],
  ...["w:drawing", "w:pict", "w:object"].map((it) => [it, "[a picture or a shape]"] as const),
]);

export class Review {
  /** Whether the file has any tracked change. */
  hasChanges = false;
  private readonly pieces: (Omit<Piece, "from" | "to"> & { end: Point; length: number })[] = [];
  private readonly marks: { at: Point; by: Claim }[] = [];
  /** Where the words of each comment start and end, by its id. */
  private readonly ranges = new Map<string, Point[]>();
  private runs = 0;
  /** The run that is being read, and how much of it has been written. */
  private run = { key: "", pieces: 0 };
  private within: Pick<Piece, "by" | "restyler"> = {};

  /** `quote` gives the characters of a run's text as they show. */
  constructor(
    private readonly builder: Builder,
    private readonly accepts: boolean,
    private readonly quote: (text: string, run: Element, paragraph: Element) => string,
  ) {}

  /** Makes a part show the wanted wording, so that `SHOWN` and `UNSHOWN` mean what they say. */
  prepare(element: Element): Element {
    if (element.name === "w:r") element.attributes.key = String(this.runs++);
    element.children = element.children.map((it) => this.prepare(it));
    const mark = element.name === "w:p" && element.child("w:pPr")?.child("w:rPr");
    const [ending] = mark ? [...mark.find(...UNSHOWN), ...mark.find(...SHOWN)] : [];
    if (ending) element.children.push(new Element(ending.name, { ...ending.attributes, ends: "" }));
    if (this.accepts) return element;
    const former = element.child(`${element.name}Change`)?.child(element.name);
    if (former) {
      const isKept = ({ name }: Element) =>
        OPPOSITES.has(name) || /:(rPr|sectPr|\w+Change)$/.test(name);
      element.children = [
        ...former.children.filter((it) => !isKept(it)),
        ...element.children.filter(isKept),
      ];
    }
    const { name, attributes, children, text } = element;
    if (!OPPOSITES.has(name)) return element;
    return Object.assign(new Element(OPPOSITES.get(name)!, attributes), { children, text });
  }

  /** Passes a change, whose `mark` names its author. `read` writes its content, if that is shown. */
  change(mark: Element, read: () => void) {
    const [outer, by] = [this.within, claimOf(mark)];
    const isOfStyle = ![...SHOWN, ...UNSHOWN].includes(mark.name);
    this.hasChanges = true;
    if (!isOfStyle) this.marks.push({ at: this.builder.point, by });
    this.within = isOfStyle ? { ...outer, restyler: by } : { ...outer, by };
    if (!UNSHOWN.includes(mark.name)) read();
    this.within = outer;
  }

  beginRun({ attributes: { key = "" } }: Element) {
    this.run = { key, pieces: 0 };
  }

  /** Notes that so many characters of the run have just been written. */
  wrote(length: number) {
    const key = `${this.run.key} ${this.run.pieces++}`;
    if (length) this.pieces.push({ key, end: this.builder.point, length, ...this.within });
  }

  /** Takes the start or the end of a comment's words, or its sign. */
  mark({ attributes: { "w:id": id = "" } }: Element) {
    this.ranges.set(id, [...(this.ranges.get(id) ?? []), this.builder.point].slice(0, 2));
  }

  reading(text: string, at: (point: Point) => number): Reading {
    const pieces = this.pieces.map(({ end, length, ...it }) => ({
      ...it,
      from: at(end) - length,
      to: at(end),
    }));
    return { text, pieces, marks: this.marks.map((it) => ({ ...it, at: at(it.at) })) };
  }

  /** Every comment of the file. One that marks no words that show is put at the start. */
  comments(main: Part): Annotation<Point>[] {
    const extended = new Map(
      main.related("commentsExtended").root.children.map((it) => [it.attributes["w15:paraId"], it]),
    );
    const [threads, byParagraph] = [
      [] as Annotation<Point>[],
      new Map<string, Annotation<Point>>(),
    ];
    for (const comment of main.related("comments").root.all("w:comment")) {
      const [from = [0, 0] as Point, to = from] =
        this.ranges.get(comment.attributes["w:id"] ?? "") ?? [];
      const ids = comment.find("w:p").flatMap((it) => it.attributes["w14:paraId"] ?? []);
      const { attributes: more = {} } = ids.map((it) => extended.get(it)).find((it) => it) ?? {};
      // A file that does not say which comments are replies has them on the same words.
      const key = extended.size ? more["w15:paraIdParent"] : `${from} ${to}`;
      const resolved = /^(1|true)$/.test(more["w15:done"] ?? "");
      const thread = byParagraph.get(key ?? "") ?? { from, to, resolved, remarks: [] };
      if (!thread.remarks.length) threads.push(thread);
      for (const id of extended.size ? ids : [key!]) byParagraph.set(id, thread);
      thread.remarks.push({ text: this.wordsOf(comment, NOTHING).trim(), by: claimOf(comment) });
    }
    return threads;
  }

  private wordsOf(element: Element, paragraph: Element, run = NOTHING): string {
    const { name, text, children } = element;
    if (name === "w:t") return this.quote(text, run, paragraph);
    if (name.endsWith("Pr")) return "";
    const inner = children
      .filter((it) => !UNSHOWN.includes(it.name))
      .map((it) =>
        this.wordsOf(it, name === "w:p" ? element : paragraph, name === "w:r" ? element : run),
      )
      .join("");
    if (SIGNS.has(name)) return this.quote(SIGNS.get(name)! + inner, run, paragraph);
    if (name === "w:tc") return `${inner.trim()}\t`;
    return name === "w:p" || name === "w:tr" ? `${inner.trimEnd()}\n` : inner;
  }
}

function claimOf({ attributes }: Element): Claim {
  const seconds = Math.floor(Date.parse(attributes["w:date"] ?? "") / 1000);
  const name = attributes["w:author"]?.trim().toWellFormed() || "Someone";
  return { name, at_s: seconds > 0 && seconds < 2 ** 32 ? seconds : undefined };
}

/** What turns the reading that rejects every change into the one that accepts them, with who changed what. */
export function changesBetween(old: Reading, now: Reading): (Hunk & { by: Claim })[] {
  const places = new Map(now.pieces.map((it, nth) => [it.key, nth]));
  const [hunks, marks] = [[] as (Hunk & { by: Claim })[], old.marks.toReversed()];
  let [from, start, passed, taken, latest] = [0, 0, 0, 0, old.marks[0]?.by];
  function close(to: number, end: number, removed: Piece[], added: Piece[]) {
    while (marks.length && marks.at(-1)!.at <= to) latest = marks.pop()!.by;
    const texts = [old.text, now.text];
    const whole = trimmed(texts, { from, to, start, end }, [removed, added]);
    for (const [gap, ...pieces] of parted(texts, whole, removed, added))
      if (old.text.slice(gap.from, gap.to) !== now.text.slice(gap.start, gap.end))
        hunks.push(...byAuthor(gap, ...pieces, latest ?? { name: "Someone" }));
  }
  for (const [nth, piece] of old.pieces.entries()) {
    const place = places.get(piece.key) ?? -1;
    const twin = now.pieces[place];
    const isShared =
      place >= taken &&
      piece.from >= from &&
      twin.from >= start &&
      old.text.slice(piece.from, piece.to) === now.text.slice(twin.from, twin.to);
    if (!isShared) continue;
    close(piece.from, twin.from, old.pieces.slice(passed, nth), now.pieces.slice(taken, place));
    [from, start, passed, taken] = [piece.to, twin.to, nth + 1, place + 1];
  }
  close(old.text.length, now.text.length, old.pieces.slice(passed), now.pieces.slice(taken));
  return hunks;
}

/** Leaves out the ends of lines and cells, and the labels, that a gap has alike in both. A line then goes with the newline before it. */
function trimmed(texts: string[], gap: Hunk, [removed, added]: Piece[][]): Hunk {
  const shared = (parts: string[], isBackward: boolean) => {
    const [one, other] = parts.map((it) => it.match(/\S+|\s/gu) ?? []);
    if (isBackward) [one, other].forEach((it) => it.reverse());
    const differing = one.findIndex((it, nth) => it !== other[nth]);
    return one.slice(0, differing < 0 ? undefined : differing).join("").length;
  };
  const { from, start } = gap;
  const tails = [
    texts[0].slice(removed.at(-1)?.to ?? from, gap.to),
    texts[1].slice(added.at(-1)?.to ?? start, gap.end),
  ];
  const tail = shared(tails, true);
  const [to, end] = [gap.to - tail, gap.end - tail];
  const heads = [
    texts[0].slice(from, removed[0]?.from ?? to),
    texts[1].slice(start, added[0]?.from ?? end),
  ];
  const head = shared(heads, false);
  return { from: from + head, to, start: start + head, end };
}

/** Parts a gap wherever the end of a line or a cell, which both texts have, comes between two people's changes. */
function parted(texts: string[], gap: Hunk, removed: Piece[], added: Piece[]) {
  const all = [...removed, ...added].sort((one, other) => parseInt(one.key) - parseInt(other.key));
  const [parts, isRemoved] = [[] as [Hunk, Piece[], Piece[]][], new Set(removed)];
  let [rest, done, next] = [gap, [0, 0], [0, 0]];
  for (const [nth, piece] of all.entries()) {
    if (nth && piece.by?.name !== all[nth - 1].by?.name) {
      const to = Math.max(rest.from, removed[next[0] - 1]?.to ?? 0);
      const end = Math.max(rest.start, added[next[1] - 1]?.to ?? 0);
      const [from, start] = [removed[next[0]]?.from ?? gap.to, added[next[1]]?.from ?? gap.end];
      const between = texts[0].slice(to, from);
      if (/^[\n\t]+$/.test(between) && between === texts[1].slice(end, start)) {
        const pieces = [removed.slice(done[0], next[0]), added.slice(done[1], next[1])] as const;
        parts.push([{ ...rest, to, end }, ...pieces]);
        [rest, done] = [{ ...rest, from, start }, [...next]];
      }
    }
    next[isRemoved.has(piece) ? 0 : 1]++;
  }
  parts.push([rest, removed.slice(done[0]), added.slice(done[1])]);
  return parts;
}

/** One hunk if one person made all of a gap. Otherwise each person's deletions, and then each one's insertions. */
function byAuthor(gap: Hunk, removed: Piece[], added: Piece[], nearest: Claim) {
  const claims = [...removed, ...added].flatMap(({ by }) => by ?? []);
  if (claims.every(({ name }) => name === claims[0].name))
    return [{ ...gap, by: claims.length ? jointly(claims.slice(0, 1)) : nearest }];
  const turns = (pieces: Piece[], first: number, last: number) => {
    const isTurn = ({ by }: Piece, nth: number) => by?.name !== pieces[nth + 1]?.by?.name;
    const ends = pieces.filter((it, nth) => nth === pieces.length - 1 || isTurn(it, nth));
    const all = ends.length ? ends : [{ to: last, by: claims[0] }];
    return all
      .map(({ to, by = nearest }, nth) => ({
        begins: nth ? all[nth - 1].to : first,
        ends: nth < all.length - 1 ? to : last,
        by,
      }))
      .filter(({ begins, ends }) => begins < ends);
  };
  return [
    ...turns(removed, gap.from, gap.to).map(({ begins: from, ends: to, by }) => ({
      ...gap,
      from,
      to,
      end: gap.start,
      by,
    })),
    ...turns(added, gap.start, gap.end).map(({ begins: start, ends: end, by }) => ({
      ...gap,
      from: gap.to,
      start,
      end,
      by,
    })),
  ];
}
