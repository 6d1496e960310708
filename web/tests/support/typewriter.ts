// The editor's state, keys and history, with no browser around them.

import * as standard from "@codemirror/commands";
import {
  type ChangeSpec,
  EditorState,
  type StateCommand,
  type Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { dragging } from "../../src/editor/dragging";
import { History } from "../../src/editor/history";
import { insertion } from "../../src/editor/insertion";
import { editingRules } from "../../src/editor/rules";
import { shortcuts } from "../../src/editor/shortcuts";
import {
  formatted,
  formattingOf,
  numbering,
  showFormatting,
  unedited,
} from "../../src/editor/state";
import { Formatting, type RichText, type Span } from "../../src/format/formatting";
import { itemLabel } from "../../src/format/numbering";
import { parseStyle } from "../../src/format/styles";

const STANDARD: Record<string, unknown> = {
  Backspace: standard.deleteCharBackward,
  Delete: standard.deleteCharForward,
  "Mod-Backspace": standard.deleteGroupBackward,
  "Mod-Delete": standard.deleteGroupForward,
};

/** Reads lines such as `number 0: Pay ~not~ 400`, in which tildes enclose struck words and bars part cells. */
export function rich(...lines: string[]): RichText {
  const spans: Span[] = [];
  let text = "";
  for (const [index, line] of lines.entries()) {
    const [, value, words] = /^(?:([a-z][^:]*): )?(.*)/.exec(line)!;
    if (index) text += "\n";
    if (value)
      spans.push({ attribute: "paragraph", from: text.length, to: text.length + 1, value });
    for (const [nth, part] of words.split("~").entries()) {
      const from = text.length + 1;
      text += part.replaceAll("|", "\t");
      if (nth % 2) spans.push({ attribute: "strike", from, to: text.length + 1, value: "1" });
    }
  }
  return { text, spans };
}

export class Typewriter {
  state: EditorState;
  private readonly history = new History();

  constructor(...lines: string[]) {
    const { text, spans } = rich(...lines);
    const formatting = formatted.init(() => unedited(Formatting.plain(text.length).set(spans)));
    this.state = EditorState.create({ doc: text, extensions: [formatting, editingRules] });
  }

  readonly dispatch = (edit: Transaction) => {
    if (formattingOf(edit.state) !== formattingOf(this.state)) this.history.record(edit);
    this.state = edit.state;
  };

  get text(): string {
    return this.state.doc.toString();
  }

  /** As `rich` reads them, but that a numbered item has its label in place of its style. */
  get lines(): string[] {
    const [{ doc }, formatting] = [this.state, formattingOf(this.state)];
    return Array.from({ length: doc.lines }, (_, index) => {
      const { from, to, number } = doc.line(index + 1);
      const [value, item] = [
        formatting.at("paragraph", from),
        numbering(this.state).items.get(number),
      ];
      const style = parseStyle(value);
      const head =
        style.kind === "number" ? `${itemLabel(style.depth, item!)} ` : value && `${value}: `;
      const parts = formatting.runs.strike.between(from + 1, to + 1).map((it) => {
        const words = doc.sliceString(it.from - 1, it.to - 1).replaceAll("\t", "|");
        return it.value ? `~${words}~` : words;
      });
      return head + parts.join("");
    });
  }

  do(...specs: TransactionSpec[]): this {
    this.dispatch(this.state.update(...specs));
    return this;
  }

  /** Selects from the start of some words to the start of others. */
  at(words: string, end = words): this {
    return this.do({
      selection: { anchor: this.text.indexOf(words), head: this.text.indexOf(end) },
    });
  }

  press(...keys: string[]): this {
    for (const key of keys) {
      const bound = shortcuts.map((it) =>
        it.key === key ? it.run : `Shift-${it.key}` === key && it.shift,
      );
      [...bound, STANDARD[key]].some((run) => run && (run as StateCommand)(this));
    }
    return this;
  }

  type(words: string, userEvent = "input.type"): this {
    return this.do(this.state.replaceSelection(words), { userEvent });
  }

  cut(): this {
    return this.type("", "delete.cut");
  }

  paste(...lines: string[]): this {
    const { from, to } = this.state.selection.main;
    return this.do({
      ...insertion(this.state, from, to, rich(...lines)).spec,
      userEvent: "input.paste",
    });
  }

  drag(to: number): this {
    this.dispatch(dragging(this.state, to, false).transaction);
    return this;
  }

  replace(old: string, insert: string): this {
    const from = this.text.indexOf(old);
    return this.do({
      changes: { from, to: from + old.length, insert },
      userEvent: "input.replace.all",
    });
  }

  /** Says whether it was done. */
  replay(direction: "undo" | "redo"): boolean {
    return this.history.replay(direction, this.state, this.dispatch);
  }

  /** Takes in a colleague's edit. */
  hear(spec: ChangeSpec, spans: Span[] = []): this {
    const changes = this.state.changes(spec);
    const effects = showFormatting.of(formattingOf(this.state).map(changes).set(spans));
    this.state = this.state.update({ changes, effects, filter: false }).state;
    this.history.map(changes);
    return this;
  }
}
