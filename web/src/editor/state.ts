// The formatting of the text on screen, and the spans that each edit must have the peer sign.

import {
  type EditorState,
  type Line,
  StateEffect,
  StateField,
  type Transaction,
} from "@codemirror/state";
import { EMPHASES, type Emphasis, Formatting, type Span } from "../format/formatting";
import { type Numbering, numberingOf } from "../format/numbering";
import { NOTE_SIGN, nextStyle, PLAIN, spellStyle, type Style, styleAt } from "../format/styles";

/** How the user wants some slots formatted, in the text after the transaction. */
export const wantFormats = StateEffect.define<readonly Span[]>();
/** All the formatting after the transaction, which is not the user's. */
export const showFormatting = StateEffect.define<Formatting>();
/** The emphases of whatever is typed next, until the cursor moves. */
export const wantNext = StateEffect.define<Emphases>();

/** Why the transaction does less than the user asked. */
export const explain = StateEffect.define<string>();

export type Emphases = Partial<Record<Emphasis, string>>;

interface Formatted {
  formatting: Formatting;
  /** What the last transaction set, leaving out what was so already. */
  set: Span[];
  next: Emphases;
  /** Worked out when it is first needed, and shared by states with the same lines and notes. */
  numbering: { known?: Numbering };
}

export const formatted = StateField.define<Formatted>({
  create: ({ doc }) => unedited(Formatting.plain(doc.length)),
  update(old, transaction) {
    const { effects, changes, docChanged, selection } = transaction;
    const shown = effects.find((effect) => effect.is(showFormatting))?.value;
    const wanted = effects.flatMap((effect) => (effect.is(wantFormats) ? effect.value : []));
    const chosen = effects.find((effect) => effect.is(wantNext))?.value;
    if (!shown && !wanted.length && !chosen && !docChanged && !selection) return old;

    const guessed = old.formatting.map(changes);
    const set = shown ? [] : spansToSet(transaction, guessed, wanted);
    const hasMoved = docChanged || (selection && !selection.eq(transaction.startState.selection));
    const isRenumbered =
      changesLinesOrNotes(transaction) ||
      (shown && !docChanged) ||
      set.some(({ attribute }) => attribute === "paragraph" || attribute === "note");
    return {
      formatting: shown ?? guessed.set(set),
      set,
      next: chosen ?? (shown || !hasMoved ? old.next : {}),
      numbering: isRenumbered ? {} : old.numbering,
    };
  },
});

export function unedited(formatting: Formatting): Formatted {
  return { formatting, set: [], next: {}, numbering: {} };
}

export function formattingOf(state: EditorState): Formatting {
  return state.field(formatted).formatting;
}

export function numbering(state: EditorState): Numbering {
  const { numbering, formatting } = state.field(formatted);
  return (numbering.known ??= numberingOf(state.doc, formatting));
}

export function styleOf(state: EditorState, line: Line): Style {
  return styleAt(formattingOf(state), line.from);
}

/** Gives a style to the paragraph that starts at a position. */
export function styleSpan(start: number, style: Style): Span {
  return { attribute: "paragraph", from: start, to: start + 1, value: spellStyle(style) };
}

/** An emphasis of text that is typed in place of a range. */
export function emphasisAt(state: EditorState, emphasis: Emphasis, from: number, to: number) {
  const line = state.doc.lineAt(from);
  const startsCell = /^\t[^\t\n]$/.test(state.sliceDoc(Math.max(0, from - 1), from + 1));
  const followsNext = from < to || startsCell || (from === line.from && line.length > 0);
  const { next, formatting } = state.field(formatted);
  return next[emphasis] ?? formatting.at(emphasis, from + Number(followsNext));
}

/** The fewest spans that turn `guessed` into what typing gives, with `wanted` on top of that. */
function spansToSet(transaction: Transaction, guessed: Formatting, wanted: Span[]): Span[] {
  const typed: Span[] = [];
  const doubtful: Span[] = [];
  const { startState: state } = transaction;
  const isCarried = ["input.paste", "input.drop"].some((it) => transaction.isUserEvent(it));
  const isTyped = transaction.isUserEvent("input") && !isCarried;
  transaction.changes.iterChanges((from, to, start, end, inserted) => {
    const [line, last] = [state.doc.lineAt(from), state.doc.lineAt(to)];
    // Words in the place of whole rows are no row.
    const takesRow = from === line.from && to >= line.to && line.text.includes("\t");
    const isWords =
      (start < end || to > line.to) && !transaction.newDoc.lineAt(start).text.includes("\t");
    const own = takesRow && isWords && styleOf(state, line).kind === "row" ? PLAIN : undefined;
    if (own) typed.push(styleSpan(start, own));
    if (start === end) {
      // A paragraph keeps its style when all that was before it on the joined line has gone.
      const isLeft = to < last.to || (to === last.from && to < state.doc.length);
      const isUncovered = from === line.from && last.from > from && isLeft;
      if (isUncovered) typed.push(styleSpan(start, styleOf(state, last)));
      return;
    }
    const slots = { from: start + 1, to: end + 1 };
    for (const attribute of EMPHASES)
      typed.push({ attribute, ...slots, value: emphasisAt(state, attribute, from, to) });
    // Striking changes what words mean, so a paste or a new cell never takes it from a neighbour.
    if (!isTyped) typed.push({ attribute: "strike", ...slots, value: "" });
    const [link, ...otherLinks] = formattingOf(state).spans(from + 1, to + 1, ["link"]);
    // Words that replace some of a link's, or all, are part of it.
    if (from < to && link.value && !otherLinks.length) typed.push({ ...link, ...slots });
    // A clause whose words are all retyped is still the one that is referred to.
    const anchors = formattingOf(state).spans(from + 1, Math.min(to, line.to) + 1, ["anchor"]);
    const anchor = isTyped && from < to && anchors.find(({ value }) => value);
    if (anchor) typed.push({ ...anchor, ...slots });
    const style = nextStyle(own ?? styleOf(state, line));
    for (let number = 2; inserted.lines >= number && style.kind !== "plain"; number++)
      typed.push(styleSpan(start + inserted.line(number).from, style));
    // Lines that go in at the start of a heading or a caption push it down, and are not that themselves.
    const isPushedDown = from === line.from && inserted.lines > 1 && to < line.to;
    if (isPushedDown && style.kind === "plain") {
      const rest = start + inserted.line(inserted.lines).from;
      typed.push(styleSpan(start, style), styleSpan(rest, styleOf(state, line)));
    }

    // These may end at a hidden character, in which case the peer would let new text inherit them.
    const endsHere = (attribute: "link" | "paragraph") =>
      formattingOf(state).at(attribute, from) && !guessed.at(attribute, start + 1);
    if (endsHere("link")) doubtful.push({ attribute: "link", ...slots, value: "" });
    if (inserted.lines > 1 && endsHere("paragraph"))
      doubtful.push({ attribute: "paragraph", ...slots, value: "" });
  });

  const result = guessed.set([...typed, ...wanted]);
  let known = guessed.set(doubtful.map((span) => ({ ...span, value: UNKNOWN })));
  const set: Span[] = [];
  for (const { attribute, from, to } of [...doubtful, ...typed, ...wanted]) {
    const differing = result
      .spans(from, to, [attribute])
      .filter(({ from, to, value }) =>
        known.runs[attribute].between(from, to).some((it) => it.value !== value),
      );
    known = known.set(differing);
    for (const span of differing) set.push(span);
  }
  return set;
}

/** Differs from every value that is wanted. */
const UNKNOWN = "\0";

export function changesLinesOrNotes({ changes, startState: { doc } }: Transaction): boolean {
  let isChanged = false;
  changes.iterChanges((from, to, _start, _end, inserted) => {
    const touched = doc.sliceString(from, to) + inserted.toString();
    isChanged ||= touched.includes("\n") || touched.includes(NOTE_SIGN);
  });
  return isChanged;
}
