// Find and replace, which take what was typed in their boxes at its word.

import { search, searchKeymap, SearchQuery, setSearchQuery } from "@codemirror/search";
import { EditorState, type Extension } from "@codemirror/state";
import { keymap } from "@codemirror/view";

/** CodeMirror takes these for their plain forms, so replacing 2 by 3 would make 103 of 10². */
const RAISED_OR_LOWERED = /[\p{No}\p{Lm}\u2070-\u209fªº]/gu;

export const finding: Extension = [
  search({ top: true, literal: true }),
  keymap.of(searchKeymap),
  // The panel makes each query afresh, and forgets `literal`.
  EditorState.transactionExtender.of(({ effects }) => {
    const query = effects.find((effect) => effect.is(setSearchQuery))?.value;
    return query && !query.regexp ? { effects: setSearchQuery.of(exact(query)) } : null;
  }),
];

function exact(query: SearchQuery): SearchQuery {
  const raised = (text: string) => text.match(RAISED_OR_LOWERED)?.join("");
  const test = (match: string) => raised(match) === raised(query.search);
  return new SearchQuery({ ...query, literal: true, test });
}
