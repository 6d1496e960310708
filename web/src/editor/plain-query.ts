// A search for words as they read, whichever quotation marks, hyphens and spaces they were typed with.
//
// CodeMirror has no setting for which characters are alike. Its commands get their matches from a
// query's `create`, which is not public. The tests of finding fail if that changes.

import { SearchCursor, SearchQuery } from "@codemirror/search";
import { CharCategory, type EditorState } from "@codemirror/state";
import { NOTE_SIGN } from "../format/styles";
import { foldLetters } from "../text/folding";

/** CodeMirror takes these for their plain forms, so replacing 2 by 3 would make 103 of 10². */
const RAISED_OR_LOWERED = /[\p{No}\p{Lm}\u2070-\u209fªº]/gu;
/** It makes spaces, ligatures and accents alike by itself. */
const ALIKE: [RegExp, string][] = [
  [/[‘’‚‛]/g, "'"],
  [/[“”„‟]/g, '"'],
  [/\u2010/g, "-"],
  [/[\u00ad\u200b\u2060]/g, ""],
];

type Match = SearchCursor["value"];

export class PlainQuery extends SearchQuery {
  constructor(query: SearchQuery) {
    super({ ...query, literal: true });
  }

  *getCursor(state: EditorState, from = 0, to = state.doc.length): Generator<Match> {
    const raised = (text: string) =>
      (text.match(RAISED_OR_LOWERED) ?? []).filter((it) => it !== it.normalize("NFKD")).join("");
    const spelt = (text: string) =>
      ALIKE.reduce(
        (text, [signs, plain]) => text.replace(signs, plain),
        this.caseSensitive ? text : text.toLowerCase().replaceAll("ς", "σ"),
      );
    // Words are found as Search finds them. Whoever looks for one letter or sign means just that.
    const isLoose =
      !this.caseSensitive && /[\p{L}\p{N}].*[\p{L}\p{N}]/u.test(foldLetters(this.search));
    const passed = this.search.includes(NOTE_SIGN) ? "" : NOTE_SIGN;
    const fold = isLoose ? (text: string) => (text === passed ? "" : foldLetters(text)) : spelt;
    const isFoldedAway = (char: string) => /\p{M}/u.test(char) && !fold(char);
    const pastSigns = (to: number) => {
      while (isFoldedAway(state.sliceDoc(to, to + 1))) to++;
      return to;
    };
    const fits = (from: number, to: number) =>
      raised(state.sliceDoc(from, to)) === raised(this.search) &&
      !(this.wholeWord && (isInWord(state, from) || isInWord(state, pastSigns(to))));
    const cursor = new SearchCursor(state.doc, this.search, from, to, fold, fits);
    while (!cursor.next().done) {
      const match = { ...cursor.value, to: pastSigns(cursor.value.to) };
      // A letter is found without its accent, but is never replaced from under it.
      const isAccented = /^\p{M}/u.test(state.sliceDoc(match.to, match.to + 2));
      // Nor is another spelling, which may be another word, or a footnote among the words.
      const [found, wanted] = [state.sliceDoc(match.from, match.to), this.search].map((it) =>
        spelt(it.normalize("NFKD")),
      );
      yield { ...match, precise: match.precise && !isAccented && found === wanted };
    }
  }

  create() {
    const matches = (state: EditorState, from?: number, to?: number) => [
      ...this.getCursor(state, from, to),
    ];
    const first = (state: EditorState, from: number): Match | undefined =>
      this.getCursor(state, from).next().value;
    const unless = (match: Match | undefined, from: number, to: number) =>
      match?.from === from && match.to === to ? undefined : match;
    return {
      spec: this,
      nextMatch: (state: EditorState, from: number, to: number) =>
        unless(first(state, to) ?? first(state, 0), from, to),
      prevMatch: (state: EditorState, from: number, to: number) =>
        unless(matches(state, 0, from).at(-1) ?? matches(state).at(-1), from, to),
      getReplacement: () => this.replace,
      matchAll(state: EditorState, limit: number) {
        const all = matches(state);
        return all.length > limit ? null : all;
      },
      highlight: (
        state: EditorState,
        from: number,
        to: number,
        add: (from: number, to: number) => void,
      ) => {
        const { length } = this.search;
        const [start, end] = [Math.max(0, from - length), Math.min(state.doc.length, to + length)];
        for (const match of matches(state, start, end)) add(match.from, match.to);
      },
    };
  }
}

/** Whether a position is beside a separator within one figure, as in 1,000 or 4.2. */
export function isInFigure(state: EditorState, at: number): boolean {
  return /\p{Nd}[.,'’٫٬\u00a0\u2009\u202f]\p{Nd}/u.test(
    state.sliceDoc(Math.max(0, at - 2), at + 2),
  );
}

function isInWord(state: EditorState, at: number): boolean {
  if (isInFigure(state, at)) return true;
  const before = [...state.sliceDoc(Math.max(0, at - 2), at)].at(-1);
  const [after] = state.sliceDoc(at, at + 2);
  return [before, after].every((it) => it && state.charCategorizer(at)(it) === CharCategory.Word);
}
