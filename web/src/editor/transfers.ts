// Copying, pasting and dropping. Plain text goes in exactly as it is, and HTML brings its formatting.
// Whatever a document cannot hold must leave it as it was.

import type { EditorState, Extension, TransactionSpec } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { toHtml } from "../export/html";
import { paragraphsOf } from "../export/paragraphs";
import { ATTRIBUTES, type RichText, shiftSpans, type Span } from "../format/formatting";
import { readDocument } from "../import/files";
import { fromHtml } from "../import/html";
import { formattingOf, styleOf, styleSpan, wantFormats } from "./state";

type Tell = (message: string) => void;

/** Puts a selection that has formatting on the clipboard as HTML too. CodeMirror sees to any other. */
export const copying: Extension = EditorView.domEventHandlers({ copy, cut: copy });

function copy({ clipboardData: data, type }: ClipboardEvent, view: EditorView): boolean {
  const { state } = view;
  const [{ from, to }, formatting] = [state.selection.main, formattingOf(state)];
  if (!data || from === to || !formatting.spans(from, to + 1).some(({ value }) => value))
    return false;
  data.setData("text/plain", state.sliceDoc(from, to));
  data.setData("text/html", toHtml(paragraphsOf(state.doc, formatting, from, to)));
  if (type === "cut" && !state.readOnly)
    view.dispatch({ changes: { from, to }, scrollIntoView: true, userEvent: "delete.cut" });
  return true;
}

/** `tell` gives the user a message. */
export function transfers(tell: Tell): Extension {
  return [
    EditorView.clipboardInputFilter.of((text) => text.replace(/\r\n?/g, "\n")),
    EditorView.domEventHandlers({
      paste({ clipboardData: data }, view) {
        if (!data || view.state.readOnly) return false;
        const rich = fromHtml(data.getData("text/html"));
        if (rich.text && rich.pictures) tell("The text was pasted, but not its pictures.");
        const hasText = data.getData("text/plain") || data.getData("text/uri-list");
        if (rich.text && (rich.spans.length || !hasText)) {
          const { from, to } = view.state.selection.main;
          view.dispatch({ ...insertion(view.state, from, to, rich), userEvent: "input.paste" });
          return true;
        }
        // Left to itself, CodeMirror would replace the selection with the empty text of a picture.
        if (!hasText && data.types.length)
          tell("Nothing was pasted. A document holds only text, and not pictures or files.");
        return !hasText;
      },
      drop(event, view) {
        const [files, point] = [
          [...(event.dataTransfer?.files ?? [])],
          { x: event.clientX, y: event.clientY },
        ];
        if (!files.length) return moveSelection(view, event);
        insertFiles(view, files, point, tell).catch(({ message }) => tell(message));
        return true;
      },
    }),
  ];
}

/** Puts formatted text in place of a range. */
function insertion(
  state: EditorState,
  from: number,
  to: number,
  { text, spans }: RichText,
): TransactionSpec {
  const [line, end] = [state.doc.lineAt(from), from + text.length];
  const cleared = ATTRIBUTES.map((attribute): Span => ({
    attribute,
    from: from + 1,
    to: end + 1,
    value: "",
  }));
  // The first paragraph brings its style only to the start of a line.
  const own = shiftSpans(spans, from).filter((span) => span.from > from || from === line.from);
  const wanted = [...cleared, ...own];
  const lastStart = text.lastIndexOf("\n") + 1;
  // What followed on the line keeps its style, if the text ends by beginning a line for it.
  if (lastStart === text.length) wanted.push(styleSpan(end, styleOf(state, state.doc.lineAt(to))));
  return {
    changes: { from, to, insert: text },
    selection: { anchor: end },
    effects: wantFormats.of(wanted),
    scrollIntoView: true,
  };
}

/** Text that is dragged within the document keeps its formatting. */
function moveSelection(view: EditorView, event: DragEvent): boolean {
  const { state } = view;
  const [{ from, to }, at] = [state.selection.main, view.posAtCoords(event, false)];
  const text = state.sliceDoc(from, to);
  if (state.readOnly || !text || event.dataTransfer?.getData("text/plain") !== text) return false;
  if (at >= from && at <= to) return true;
  const isCopy = event.ctrlKey || event.altKey;
  const changes = state.changes([{ from: at, insert: text }, isCopy ? [] : { from, to }]);
  const anchor = changes.mapPos(at, -1);
  const effects = wantFormats.of(
    shiftSpans(formattingOf(state).spans(from + 1, to + 1), anchor - from),
  );
  view.dispatch({
    changes,
    effects,
    selection: { anchor, head: anchor + text.length },
    userEvent: "move.drop",
  });
  return true;
}

/** Inserts all of the files, or none. */
async function insertFiles(
  view: EditorView,
  files: File[],
  point: { x: number; y: number },
  tell: Tell,
) {
  const read = await Promise.all(files.map((file) => readDocument(file, false)));
  if (view.state.readOnly) return tell("Nothing was added, because you cannot change this text.");
  let [start, spans] = [0, [] as Span[]];
  for (const file of read)
    [start, spans] = [start + file.text.length + 1, spans.concat(shiftSpans(file.spans, start))];
  // Colleagues may have typed meanwhile, so only now is the point turned into a position.
  const [at, text] = [view.posAtCoords(point, false), read.map(({ text }) => text).join("\n")];
  view.dispatch({ ...insertion(view.state, at, at, { text, spans }), userEvent: "input.drop" });
  view.focus();
  const cautions = read.flatMap(({ cautions }) => cautions);
  if (cautions.length) tell(cautions.join(" "));
}
