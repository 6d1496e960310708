// Markdown's stars and hashes are shown only on the lines where the selection begins and ends.

import { Decoration, type EditorView, ViewPlugin, type ViewUpdate } from "@codemirror/view";

const revealed = Decoration.line({ class: "md-revealed" });

class Reveal {
  lines = Decoration.none;
  /** Text that shifted under a pressed mouse would turn a click into a selection. */
  private isPressed = false;
  private readonly listening = new AbortController();

  constructor(view: EditorView) {
    const options = { signal: this.listening.signal, capture: true };
    const release = () => {
      if (!this.isPressed) return;
      this.isPressed = false;
      view.dispatch({});
    };
    view.contentDOM.addEventListener("mousedown", () => (this.isPressed = true), options);
    for (const event of ["mouseup", "dragend", "keydown"])
      addEventListener(event, release, options);
  }

  update({ view, state, changes }: ViewUpdate) {
    if (this.isPressed) {
      this.lines = this.lines.map(changes);
      return;
    }
    const { from, to } = state.selection.main;
    const ends = view.hasFocus && !state.readOnly ? [from, to] : [];
    const starts = new Set(ends.map((end) => state.doc.lineAt(end).from));
    this.lines = Decoration.set([...starts].map((start) => revealed.range(start)));
  }

  destroy() {
    this.listening.abort();
  }
}

export const reveal = ViewPlugin.fromClass(Reveal, { decorations: ({ lines }) => lines });
