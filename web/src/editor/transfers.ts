// Copying, pasting and dropping. Plain text goes in exactly as it is, and HTML brings its formatting.
// Whatever a document cannot hold must leave it as it was.

import type { EditorState, Extension } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { addExhibits } from "../exhibits/Attaching";
import { typeOf } from "../exhibits/files";
import { attachPicture, isPicture } from "../exhibits/pictures";
import { describeMarksLeftOut } from "../export/marks";
import { paragraphsOf } from "../export/paragraphs";
import { type RichText, shiftSpans, type Span } from "../format/formatting";
import { exhibitAt, PLAIN, parseStyle } from "../format/styles";
import { attachPictures, isMarkedUp, readDocuments } from "../import/files";
import { fromHtml } from "../import/html";
import { describeLosses } from "../import/losses";
import type { Dossier } from "../peer/dossier";
import { suggestedMoves } from "../review/redline";
import { isSuggesting } from "../review/suggester";
import { importDocuments } from "../screens/Importing";
import { withoutMarks } from "../text/direction";
import { bringPictures, missingNotes, notesIn, withBelongings } from "./belongings";
import { dragging } from "./dragging";
import { goesAbove, insertion, wouldSplitRow } from "./insertion";
import { pictureAtEnd } from "./keeping-pictures";
import { offerFocus } from "./focus";
import { insertPicture } from "./pictures";
import { anchorsOutside } from "./references";
import { formattingOf, styleOf } from "./state";

const UNKNOWN_NUMBERS =
  "Check its numbers: a browser does not say where in a list a copy began, so these count from the list’s start.";
const FOREIGN_EXHIBITS =
  "Its pictures and linked exhibits were left out, since they belong to another dossier. Add those files here, and put them in again.";

const PICTURES_BROUGHT =
  "Its pictures were copied from the other dossier, and are now among the exhibits here.";

/** The line that was last copied here with nothing selected, which is pasted above the cursor's line. */
let copiedLine: string | undefined;

/** Puts a selection that has formatting on the clipboard, or in a drag, as HTML too. CodeMirror sees to any other. */
export function copying(dossier: Dossier): Extension {
  const send = (event: ClipboardEvent, view: EditorView) => {
    const { from, to } = copied(view.state);
    const text = view.state.sliceDoc(from, to);
    for (const loss of describeMarksLeftOut(text)) tell(dossier, `The text was copied. ${loss}`);
    return copy(event, view, dossier);
  };
  return [
    EditorView.domEventHandlers({
      copy: send,
      cut: send,
      dragstart: ({ dataTransfer }, { state }) =>
        void dataTransfer?.setData("text/html", selectionAsHtml(state, dossier)),
    }),
    EditorView.clipboardOutputFilter.of(withoutMarks),
  ];
}

function copy(
  { clipboardData: data, type }: ClipboardEvent,
  view: EditorView,
  dossier: Dossier,
): boolean {
  const { state } = view;
  const [{ from, to }, isLine] = [copied(state), state.selection.main.empty];
  copiedLine = undefined;
  if (
    !data ||
    !formattingOf(state)
      .spans(from, to + 1)
      .some(({ value }) => value)
  )
    return false;
  const ending = isLine && state.sliceDoc(to - 1, to) !== "\n" ? "\n" : "";
  const text = withoutMarks(state.sliceDoc(from, to)) + ending;
  if (isLine) copiedLine = text;
  data.setData("text/plain", text);
  data.setData("text/html", selectionAsHtml(state, dossier));
  if (type === "cut" && !state.readOnly)
    view.dispatch({ changes: { from, to }, scrollIntoView: true, userEvent: "delete.cut" });
  return true;
}

/** With nothing selected, it is the line that is copied, with its ending. */
function copied({ doc, selection: { main } }: EditorState): { from: number; to: number } {
  const line = doc.lineAt(main.from);
  return main.empty ? { from: line.from, to: Math.min(doc.length, line.to + 1) } : main;
}

function selectionAsHtml(state: EditorState, dossier: Dossier): string {
  const { from, to } = copied(state);
  // A line's ending brings nothing of the next paragraph, which would come as an empty item or row.
  const hasEnding =
    to > from && state.doc.lineAt(to).from === to && pictureAtEnd(state, from, to) !== "taken";
  const paragraphs = paragraphsOf(state.doc, formattingOf(state), from, to - Number(hasEnding));
  if (hasEnding || state.selection.main.empty) paragraphs.push({ style: PLAIN, runs: [] });
  return withBelongings(state, dossier, paragraphs);
}

export function transfers(dossier: Dossier): Extension {
  return [
    EditorView.clipboardInputFilter.of(withLineFeeds),
    EditorView.domEventHandlers({
      paste({ clipboardData: data }, view) {
        if (!data || view.state.readOnly) return false;
        if (insertCarried(view, dossier, data, placeToPaste(view.state, data), "paste"))
          return true;
        const hasText = !!plainTextOf(data).text;
        // Left to itself, CodeMirror would replace the selection with the empty text of a file.
        if (!hasText && data.types.length) addPictures(view, dossier, [...data.files]);
        return !hasText;
      },
      drop(event, view) {
        const [files, { x, y }] = [[...(event.dataTransfer?.files ?? [])], event];
        if (!files.length) return dropText(view, dossier, event);
        insertFiles(view, dossier, files, { x, y }).catch(({ message }) => tell(dossier, message));
        return true;
      },
    }),
  ];
}

function placeToPaste(state: EditorState, data: DataTransfer): { from: number; to: number } {
  const { main } = state.selection;
  const line = state.doc.lineAt(main.from);
  const isLine = main.empty && plainTextOf(data).text === copiedLine;
  return isLine && styleOf(state, line).kind !== "row" ? { from: line.from, to: line.from } : main;
}

function withLineFeeds(text: string): string {
  return text.replace(/\r\n?/g, "\n");
}

function plainTextOf(data: DataTransfer | null): RichText {
  const text = data?.getData("text/plain") || data?.getData("text/uri-list") || "";
  return { text: withLineFeeds(text), spans: [] };
}

/** Puts in what was pasted or dropped from elsewhere, unless it is plain text that CodeMirror can see to. */
function insertCarried(
  view: EditorView,
  dossier: Dossier,
  data: DataTransfer,
  { from, to }: { from: number; to: number },
  how: "paste" | "drop",
): boolean {
  const { cuts, anchors } = isSuggesting.peek()
    ? suggestedMoves(view.state)
    : { cuts: [], anchors: [] };
  const taken = new Set([...anchorsOutside(view.state, { from, to }, ...cuts), ...anchors]);
  const rich = fromHtml(data.getData("text/html"), taken);
  const plain = plainTextOf(data);
  const isRich = !!rich.spans.length || rich.addsCharacters || (!!rich.text && !plain.text);
  // Lines that are known to be plain must not take the style of the one that they go above.
  const isAbove = goesAbove(view.state, from, to, rich.text);
  const isOurs = isRich || isAbove || wouldSplitRow(view.state, from, to, plain.text);
  const cautions = [
    ...(rich.mayBeginMidList ? [UNKNOWN_NUMBERS] : []),
    ...(isOurs
      ? insert(
          view,
          from,
          to,
          isRich ? rich : plain,
          `input.${how}`,
          notesIn(data.getData("text/html")),
        )
      : []),
    ...(rich.text ? describeLosses(rich.losses) : []),
  ];
  const done = how === "paste" ? "pasted" : "dropped";
  caution(dossier, done, cautions);
  missingExhibits(dossier, rich)
    .then(async (missing) => {
      const left = await bringPictures(view, dossier, missing).catch(() => missing);
      if (left.length) caution(dossier, done, [...cautions, FOREIGN_EXHIBITS]);
      else if (missing.length) caution(dossier, done, [...cautions, PICTURES_BROUGHT]);
    })
    .catch(console.warn);
  return isOurs;
}

/** The exhibits that some text shows or links to, and that a dossier does not have. */
async function missingExhibits(dossier: Dossier, { spans }: RichText): Promise<string[]> {
  const wanted = spans.flatMap(({ value }) => {
    const style = parseStyle(value);
    return style.kind === "picture" ? style.exhibit : (exhibitAt(value) ?? []);
  });
  if (!wanted.length) return [];
  const held = new Set((await dossier.get("exhibits")).exhibits.map(({ id }) => id));
  return wanted.filter((id) => !held.has(id));
}

/** Returns what the user should be told of how the text went in. */
function insert(
  view: EditorView,
  from: number,
  to: number,
  rich: RichText,
  userEvent: string,
  notes?: RichText,
) {
  const { spec, cautions } = insertion(view.state, from, to, rich, notes);
  const rest = notes
    ? [missingNotes(view.state.update({ ...spec, filter: false }).state, notes)]
    : [];
  view.dispatch({ ...spec, userEvent }, ...rest.filter(({ changes }) => changes.length));
  return cautions;
}

function tell(dossier: Dossier, message: string) {
  dossier.notices.message.value = message;
}

function caution(dossier: Dossier, how: string, cautions: string[]) {
  if (cautions.length) tell(dossier, `The text was ${how}. ${cautions.join(" ")}`);
}

/** Attaches pictures and shows them at the cursor. If any file is not one, nothing is added. */
export async function addPictures(view: EditorView, dossier: Dossier, files: File[]) {
  try {
    if (!files.length || (await Promise.all(files.map(isPicture))).includes(false))
      return tell(
        dossier,
        "Nothing was pasted or added. The text can hold only words and pictures. Other files belong in Exhibits.",
      );
    let areAllIn = true;
    for (const file of files) {
      const exhibit = await attachPicture(dossier, file);
      areAllIn &&= view.dom.isConnected && insertPicture(exhibit)(view);
    }
    if (!areAllIn)
      return tell(
        dossier,
        "A picture was not put in the text, since its document was closed or locked first. It is under Exhibits. Open the document, and insert it again.",
      );
    tell(
      dossier,
      "Pictures are also kept under Exhibits, unaltered. A photograph may record where it was taken.",
    );
    offerFocus(view);
  } catch (error) {
    tell(dossier, (error as Error).message);
  }
}

/** Text that is dragged keeps its formatting. CodeMirror sees to plain text from elsewhere. */
function dropText(view: EditorView, dossier: Dossier, event: DragEvent): boolean {
  const { state } = view;
  const [{ from, to }, at] = [state.selection.main, view.posAtCoords(event, false)];
  const text = state.sliceDoc(from, to);
  const isSelection = event.dataTransfer?.getData("text/plain") === withoutMarks(text);
  if (state.readOnly || !event.dataTransfer) return false;
  if (text && isSelection && at >= from && at <= to) return true;
  if (wouldSplitRow(state, at, at, plainTextOf(event.dataTransfer).text)) {
    tell(dossier, "Nothing was dropped, since it would have split a row. Paste it instead.");
    return true;
  }
  if (!text || !isSelection) {
    view.focus();
    return insertCarried(view, dossier, event.dataTransfer, { from: at, to: at }, "drop");
  }
  const { transaction, cautions } = dragging(state, at, event.ctrlKey || event.altKey);
  view.dispatch(transaction);
  caution(dossier, "dropped", cautions);
  return true;
}

/** Inserts all of the files, or none. A PDF is offered as an exhibit instead, and a marked-up draft is imported. */
async function insertFiles(
  view: EditorView,
  dossier: Dossier,
  files: File[],
  point: { x: number; y: number },
) {
  const refusal = "Nothing was added, because you cannot change this text.";
  const types = await Promise.all(files.map(typeOf));
  if (view.state.readOnly) return tell(dossier, refusal);
  if (types.includes("application/pdf")) return addExhibits(dossier, files);
  if (types.every((type) => type.startsWith("image/"))) {
    view.dispatch({ selection: { anchor: view.posAtCoords(point, false) } });
    return addPictures(view, dossier, files);
  }
  const read = await readDocuments(files);
  if (read.some(({ word }) => word && isMarkedUp(word))) return importDocuments(dossier, files);
  await attachPictures(dossier, files, read);
  if (view.state.readOnly) return tell(dossier, refusal);
  if (!view.dom.isConnected)
    return tell(dossier, "Nothing was dropped, since its document was closed first.");
  let [start, spans] = [0, [] as Span[]];
  for (const file of read)
    [start, spans] = [start + file.text.length + 1, spans.concat(shiftSpans(file.spans, start))];
  // Colleagues may have typed meanwhile, so only now is the point turned into a position.
  const [at, text] = [view.posAtCoords(point, false), read.map(({ text }) => text).join("\n")];
  const placed = insert(view, at, at, { text, spans }, "input.drop");
  offerFocus(view);
  const cautions = [...read.flatMap(({ cautions }) => cautions), ...placed];
  if (cautions.length) tell(dossier, cautions.join(" "));
}
