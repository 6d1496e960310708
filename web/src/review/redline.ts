// Drawing suggestions over the text. What one inserts is a widget, so nothing that reads the document can meet it.

import type { EditorState, Range } from "@codemirror/state";
import { Decoration, WidgetType } from "@codemirror/view";
import { Layer } from "../editor/marks";
import { EMPHASES, Formatting, type Span } from "../format/formatting";
import { TAGS } from "../format/styles";
import { withoutMarks } from "../text/direction";
import { withSigns } from "../text/unseen";
import { onlyFormats, type Proposal } from "./proposal";

export const redline = new Layer();

export interface Drawn extends Proposal {
  /** It is absent until the peer has saved it. */
  id?: string;
  /** Its classes, which give it its author's colour. */
  look: string;
  title: string;
  isOwn: boolean;
  /** Where the cursor is in what it inserts, if it is there. */
  caret?: number;
}

export function drawRedline({ doc }: EditorState, all: Drawn[]) {
  const ranges: Range<Decoration>[] = [];
  for (const it of all) {
    const { from, to, insert, look, title, id = "", caret } = it;
    const kind = onlyFormats(doc, it) ? "reformatted" : "struck";
    const attributes = { title, "data-suggestion": id };
    const isCut = it.isOwn && !insert;
    if (from < to)
      ranges.push(Decoration.mark({ class: `${kind} ${look}`, attributes, isCut }).range(from, to));
    if (kind === "reformatted") continue;
    for (let line = doc.lineAt(from); line.to < to; line = doc.lineAt(line.to + 1))
      ranges.push(Decoration.line({ class: "struck-ending" }).range(line.from));
    // The browser's own cursor shows between the two halves.
    const cut = caret ?? insert.length;
    for (const [start, end, side] of [
      [0, cut, -1],
      [cut, insert.length, 1],
    ])
      if (start < end)
        ranges.push(Decoration.widget({ widget: new Added(it, start, end), side }).range(to));
  }
  return redline.of(ranges);
}

/** The stretches that the user has suggested deleting, and the anchors that suggestions would put in. */
export function suggestedMoves(state: EditorState) {
  const [cuts, anchors] = [[] as { from: number; to: number }[], [] as string[]];
  for (const it = state.field(redline.field).iter(); it.value; it.next()) {
    const { isCut, widget } = it.value.spec;
    if (isCut) cuts.push({ from: it.from, to: it.to });
    if (widget instanceof Added)
      for (const span of widget.spans) if (span.attribute === "anchor") anchors.push(span.value);
  }
  return { cuts, anchors };
}

/** Some of what a suggestion inserts. */
class Added extends WidgetType {
  private readonly text: string;
  readonly spans: Span[];
  private readonly identity: string;

  constructor(
    private readonly drawn: Drawn,
    private readonly start: number,
    end: number,
  ) {
    super();
    const { id, look, title, insert, spans } = drawn;
    [this.text, this.spans] = [insert.slice(start, end), spans];
    this.identity = JSON.stringify([id, look, title, start, this.text, spans]);
  }

  eq(other: Added) {
    return other.identity === this.identity;
  }

  get lineBreaks() {
    return this.text.split("\n").length - 1;
  }

  toDOM() {
    const { drawn, start, text, spans } = this;
    const added = Object.assign(document.createElement("ins"), { title: drawn.title });
    added.className = `added ${drawn.look}`;
    added.dataset.suggestion = drawn.id ?? "";
    const formatting = Formatting.plain(drawn.insert.length).set(
      spans.filter(({ to }) => to <= drawn.insert.length + 1),
    );
    const cuts = new Set(spans.flatMap(({ from, to }) => [from - 1 - start, to - 1 - start]));
    for (const { index } of text.matchAll(/\n/g)) cuts.add(index).add(index + 1);
    const starts = [0, ...[...cuts].filter((it) => it > 0 && it < text.length)];
    starts.sort((one, other) => one - other);
    for (const [nth, from] of starts.entries()) {
      const words = text.slice(from, starts[nth + 1]);
      let node: HTMLElement = document.createElement("span");
      node.textContent = withSigns(withoutMarks(words));
      node.dataset.offset = String(start + from);
      node.classList.toggle("break", words === "\n");
      for (const emphasis of EMPHASES.filter((it) => formatting.at(it, start + from + 1))) {
        const outer = document.createElement(TAGS[emphasis]);
        outer.append(node);
        node = outer;
      }
      added.append(node);
    }
    return added;
  }

  ignoreEvent() {
    return false;
  }
}

/** The suggestion whose added words a pointer is on, and how far into those. */
export function addedAt({ target, clientX, clientY }: MouseEvent) {
  const added = (target as Element).closest?.<HTMLElement>("ins.added");
  if (!added) return;
  const point = document.caretPositionFromPoint?.(clientX, clientY);
  const piece = point?.offsetNode.parentElement?.closest<HTMLElement>("[data-offset]");
  const offset = piece ? Number(piece.dataset.offset) + point!.offset : undefined;
  return { element: added, id: added.dataset.suggestion, offset };
}
