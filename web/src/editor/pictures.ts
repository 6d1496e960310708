// Pictures. One is the style of a paragraph, whose text is its caption.

import { Facet, type StateCommand } from "@codemirror/state";
import { type EditorView, ViewPlugin, WidgetType } from "@codemirror/view";
import type { Pictures } from "../exhibits/pictures";
import { styledLines } from "../format/numbering";
import { coalesce } from "../peer/client";
import { command, currentLine, formatting } from "./commands";
import { formattingOf, styleOf, styleSpan } from "./state";

const RETRY_MS = 10_000;
const LOADING_PAUSE_MS = 1000;

export const pictureSource = Facet.define<Pictures, Pictures>({ combine: ([source]) => source });

/** Has the pictures that are out of sight, and the names of cited exhibits, ready for the printer. */
export const loadingPictures = ViewPlugin.define((view) => {
  const load = coalesce(async () => {
    const { state } = view;
    const wanted = styledLines(state.doc, formattingOf(state)).flatMap(([, style]) =>
      style.kind === "picture" ? style.exhibit : [],
    );
    const links = formattingOf(state).spans(1, state.doc.length + 1, ["link"]);
    const source = state.facet(pictureSource);
    await Promise.allSettled([
      source.loadHeld(wanted),
      source.loadNames(links.map((it) => it.value)),
    ]);
  }, LOADING_PAUSE_MS);
  load();
  return {
    update({ state, startState }) {
      if (formattingOf(state) !== formattingOf(startState)) load();
    },
  };
});

/** Puts a picture on a new line after the current one. A colleague may be deleting a line that is blank. */
export function insertPicture(exhibit: string): StateCommand {
  return command((state) => {
    const line = currentLine(state);
    const insert = state.doc.length || styleOf(state, line).kind !== "plain" ? "\n" : "";
    const anchor = line.to + insert.length;
    const style = styleSpan(anchor, { kind: "picture", exhibit });
    return { changes: { from: line.to, insert }, selection: { anchor }, ...formatting([style]) };
  });
}

export class PictureWidget extends WidgetType {
  constructor(
    private readonly exhibit: string,
    private readonly width?: number,
  ) {
    super();
  }

  eq(other: PictureWidget) {
    return other.exhibit === this.exhibit && other.width === this.width;
  }

  toDOM(view: EditorView) {
    const frame = Object.assign(document.createElement("span"), { className: "frame" });
    const pictures = view.state.facet(pictureSource);
    const show = (content: Node | string) => {
      frame.replaceChildren(content);
      view.requestMeasure();
    };
    const load = async () => {
      try {
        const { address, width, height } = await pictures.load(this.exhibit);
        const image = Object.assign(new Image(width, height), { src: address, alt: "Picture" });
        if (this.width) image.style.width = `${this.width}px`;
        show(image);
      } catch (error) {
        show((error as Error).message);
        setTimeout(() => frame.isConnected && load(), RETRY_MS);
      }
    };
    frame.append("Fetching a picture…");
    load();
    return frame;
  }

  ignoreEvent() {
    return false;
  }
}
