// The tracked changes and comments of a Word file. Each becomes a comment on its words, under its author's
// name, so that nobody's proposal passes for agreed text or for the importer's own.

import type { Builder, Point } from "./builder";
import { Element, NOTHING } from "./docx-xml";
import type { Part } from "./docx-package";

/** A comment on a stretch of the text, with its replies. */
export interface Annotation<Place = number> {
  from: Place;
  to: Place;
  remarks: string[];
  /** Who proposed what, if it is of a tracked change. */
  proposal?: string;
}

interface Change {
  from: Point;
  to: Point;
  by: string;
  removed: string;
  added: string;
  restyled: string;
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
  private readonly changes: Change[] = [];
  /** Where the words of each comment start and end, by its id. */
  private readonly ranges = new Map<string, Point[]>();
  /** The kind of the change that is being read, whose parts may each be marked again. */
  private within?: string;
  private progressAfterLast = -1;
  private hasEndedParagraph = false;

  /** `quote` gives the characters of a run's text as they show, and `noteOf` the note that a sign refers to. */
  constructor(
    private readonly builder: Builder,
    private readonly accepts: boolean,
    private readonly quote: (text: string, run: Element, paragraph: Element) => string,
    private readonly noteOf: (reference: Element) => Element | undefined,
  ) {}

  /** Makes a part show the wanted wording, so that `SHOWN` and `UNSHOWN` mean what they say. */
  prepare(element: Element): Element {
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

  /** Records a change, whose `mark` names its author. `read` writes its `content`, if that is shown. */
  change(mark: Element, content: Element, paragraph: Element, read: () => void) {
    const isShown = !UNSHOWN.includes(mark.name);
    const isOfStyle = isShown && !SHOWN.includes(mark.name);
    const kind = isOfStyle ? "restyled" : isShown === this.accepts ? "added" : "removed";
    const [outer, { point: from, progress }] = [this.within, this.builder];
    if (outer === kind || (outer && isOfStyle)) return read();
    const ending = "ends" in mark.attributes ? "\n" : "";
    const words = this.wordsOf(content, isShown ? UNSHOWN : SHOWN, paragraph) + ending;
    const [by, last] = [authorOf(mark), this.changes.at(-1)];
    const touches = `${last?.to}` === `${from}` || this.hasEndedParagraph;
    const goesOn = last?.by === by && progress === this.progressAfterLast && touches;
    const change = goesOn ? last : { from, to: from, by, removed: "", added: "", restyled: "" };
    if (!goesOn) this.changes.push(change);
    change[kind] += words;
    this.hasEndedParagraph = words.endsWith("\n");
    this.within = isOfStyle ? outer : kind;
    this.progressAfterLast = -1;
    if (isShown) read();
    [this.within, change.to] = [outer, this.builder.point];
    this.progressAfterLast = this.builder.progress;
  }

  /** Takes the start or the end of a comment's words, or its sign. */
  mark({ attributes: { "w:id": id = "" } }: Element) {
    this.ranges.set(id, [...(this.ranges.get(id) ?? []), this.builder.point].slice(0, 2));
  }

  /** Every change, and every comment of the file. One that marks no words that show is put at the start. */
  finish(main: Part): Annotation<Point>[] {
    const resolved = main
      .related("commentsExtended")
      .root.children.flatMap(({ attributes }) =>
        /^(1|true)$/.test(attributes["w15:done"] ?? "") ? [attributes["w15:paraId"]] : [],
      );
    const threads = new Map<string, Annotation<Point>>();
    for (const comment of main.related("comments").root.all("w:comment")) {
      const [from = [0, 0] as Point, to = from] =
        this.ranges.get(comment.attributes["w:id"] ?? "") ?? [];
      const isResolved = comment
        .find("w:p")
        .some((it) => resolved.includes(it.attributes["w14:paraId"] ?? ""));
      const words = this.wordsOf(comment, UNSHOWN, NOTHING).trim();
      const key = `${from} ${to}`;
      if (!threads.has(key)) threads.set(key, { from, to, remarks: [] });
      const state = isResolved ? ", and marked as resolved" : "";
      threads.get(key)!.remarks.push(`${authorOf(comment)} commented in Word${state}:\n${words}`);
    }
    const changes = this.changes.filter((it) => it.added || it.removed || it.restyled);
    const state = this.accepts
      ? "It was accepted on import."
      : "The text is as it was before that.";
    const proposals = changes.map((change) => {
      const proposal = this.describe(change);
      return { from: change.from, to: change.to, proposal, remarks: [`${proposal} ${state}`] };
    });
    return [...proposals, ...threads.values()];
  }

  private describe({ by, removed, added, restyled }: Change): string {
    const quoted = (words: string) =>
      /^\n+$/.test(words) ? "a break between paragraphs" : `“${words.replace(/\n+$/, "")}”`;
    const acts = [
      removed && added && `replace ${quoted(removed)} with ${quoted(added)}`,
      removed && !added && `delete ${quoted(removed)}`,
      added && !removed && `add ${quoted(added)}`,
      restyled && `change the formatting of ${quoted(restyled)}`,
    ];
    return `${by} proposed in Word to ${acts.filter((it) => it).join(", and to ")}.`;
  }

  private wordsOf(element: Element, skipped: string[], paragraph: Element, run = NOTHING): string {
    const { name, text, children } = element;
    if (name === "w:t" || name === "w:delText") return this.quote(text, run, paragraph);
    if (name.endsWith("Pr")) return "";
    const note = this.noteOf(element);
    if (note)
      return this.quote(
        ` [footnote: ${this.wordsOf(note, skipped, NOTHING).trim()}]`,
        run,
        paragraph,
      );
    const inner = children
      .filter((it) => !skipped.includes(it.name) && !("ends" in it.attributes))
      .map((it) =>
        this.wordsOf(
          it,
          skipped,
          name === "w:p" ? element : paragraph,
          name === "w:r" ? element : run,
        ),
      )
      .join("");
    if (SIGNS.has(name)) return this.quote(SIGNS.get(name)! + inner, run, paragraph);
    if (name === "w:tc") return `${inner.trim()}\t`;
    return name === "w:p" || name === "w:tr" ? `${inner.trimEnd()}\n` : inner;
  }
}

function authorOf({ attributes }: Element): string {
  const day = /^\d{4}-\d\d-\d\d/.exec(attributes["w:date"] ?? "");
  return `${attributes["w:author"]?.trim() || "Someone"}${day ? ` (${day[0]})` : ""}`;
}
