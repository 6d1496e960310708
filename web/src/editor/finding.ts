// Find and replace, which take what was typed in their boxes at its word, and count what they find.

import {
  getSearchQuery,
  openSearchPanel,
  search,
  searchKeymap,
  searchPanelOpen,
  SearchQuery,
  setSearchQuery,
} from "@codemirror/search";
import { EditorState, type Extension } from "@codemirror/state";
import {
  type EditorView,
  keymap,
  runScopeHandlers,
  ViewPlugin,
  type ViewUpdate,
} from "@codemirror/view";
import { coalesce } from "../peer/client";
import { count } from "../words";
import { isInFigure, PlainQuery } from "./plain-query";
import { explain } from "./state";

/** So much is searched in a few milliseconds, after which keystrokes get their turn. */
const COUNTED_AT_ONCE_UNITS = 50_000;
const COUNTING_PAUSE_MS = 50;

/** Says in the search panel how many matches there are, and which is selected. */
class Tally {
  private readonly label = Object.assign(document.createElement("output"), { className: "tally" });

  constructor(private readonly view: EditorView) {
    // The panel reads its boxes only after a key, and would miss words that are pasted or composed.
    view.dom.addEventListener("input", ({ target }) => {
      if (target instanceof HTMLInputElement) target.dispatchEvent(new Event("change"));
    });
  }

  update({ state, startState, docChanged, selectionSet }: ViewUpdate) {
    const isAsked = getSearchQuery(state) !== getSearchQuery(startState);
    if (
      searchPanelOpen(state) &&
      (isAsked || docChanged || selectionSet || !this.label.isConnected)
    )
      this.recount();
  }

  private readonly recount = coalesce(async () => {
    const words = await describeMatches(this.view.state);
    this.label.textContent = words;
    if (!this.label.isConnected)
      this.view.dom.querySelector(".cm-search [name=prev]")?.after(this.label);
  }, COUNTING_PAUSE_MS);
}

async function describeMatches(state: EditorState): Promise<string> {
  const [query, { doc, selection }] = [getSearchQuery(state), state];
  if (!query.valid) return query.search && "Not a regular expression";
  let [total, selected] = [0, 0];
  for (let from = 0, to; from <= doc.length; from = to + 1) {
    if (from) await new Promise((wake) => setTimeout(wake));
    // Only a regular expression can match across lines.
    to = query.regexp
      ? doc.length
      : doc.lineAt(Math.min(doc.length, from + COUNTED_AT_ONCE_UNITS)).to;
    const cursor = query.getCursor(state, from, to);
    for (let match; !(match = cursor.next()).done;) {
      total++;
      if (match.value.from === selection.main.from && match.value.to === selection.main.to)
        selected = total;
    }
  }
  if (!total) return "Not found";
  return selected ? `${selected} of ${count(total, "result")}` : count(total, "result");
}

/** Says what "replace all" passes over, and lets the keys that undo reach the text until a box is next typed in. */
class Replacements {
  private hasReplaced = false;

  constructor(view: EditorView) {
    view.dom.addEventListener("input", () => (this.hasReplaced = false));
    view.dom.addEventListener("keydown", (event) => {
      const isUndo = /^[zy]$/i.test(event.key) && (event.ctrlKey || event.metaKey);
      const isInPanel = (event.target as Element).closest(".cm-search");
      if (!this.hasReplaced || !isUndo || !isInPanel) return;
      runScopeHandlers(view, event, "editor");
      event.preventDefault();
    });
    const tell = ({ target }: Event) => {
      const passed = (target as Element).matches("[name=replaceAll]") && countInexact(view.state);
      if (!passed) return;
      const notice = `Not replaced: ${count(passed, "result")} with other accents, signs or spelling than you typed.`;
      view.dispatch({ effects: explain.of(notice) });
    };
    view.dom.addEventListener("click", tell, { capture: true });
  }

  update({ transactions }: ViewUpdate) {
    this.hasReplaced ||= transactions.some(
      (it) => it.docChanged && it.isUserEvent("input.replace"),
    );
  }
}

function countInexact(state: EditorState): number {
  const query = getSearchQuery(state);
  if (!(query instanceof PlainQuery) || !query.valid) return 0;
  return [...query.getCursor(state)].filter(({ precise }) => !precise).length;
}

/** The browser's own search would miss all the text that is not drawn, so the key works from anywhere. */
const findingFromAnywhere = ViewPlugin.define((view) => {
  const find = (event: KeyboardEvent) => {
    const isFind = event.key === "f" && event.ctrlKey !== event.metaKey && !event.altKey;
    const isTaken = event.defaultPrevented || view.dom.contains(event.target as Node);
    if (!isFind || isTaken || document.querySelector("dialog[open]")) return;
    event.preventDefault();
    openSearchPanel(view);
  };
  document.addEventListener("keydown", find);
  return { destroy: () => document.removeEventListener("keydown", find) };
});

export const finding: Extension = [
  search({ top: true, literal: true }),
  keymap.of(searchKeymap),
  findingFromAnywhere,
  ViewPlugin.fromClass(Tally),
  ViewPlugin.fromClass(Replacements),
  // The panel makes each query afresh, as one of CodeMirror's own.
  EditorState.transactionExtender.of(({ effects }) => {
    const query = effects.find((effect) => effect.is(setSearchQuery))?.value;
    if (!query) return null;
    const test = (_match: string, state: EditorState, from: number, to: number) =>
      !query.wholeWord || ![from, to].some((at) => isInFigure(state, at));
    const own = query.regexp ? new SearchQuery({ ...query, test }) : new PlainQuery(query);
    return { effects: setSearchQuery.of(own) };
  }),
];
