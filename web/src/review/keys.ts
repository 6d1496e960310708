// The keys, the pointer and the input method, for words that are suggested and so are not in the document.

import { type Extension, findClusterBreak, Prec } from "@codemirror/state";
import { EditorView, keymap } from "@codemirror/view";
import { addedAt } from "./redline";
import { isSuggesting, type Suggester } from "./suggester";

type Reach = (text: string, at: number) => number;

const letterBefore: Reach = (text, at) => findClusterBreak(text, at, false);
const letterAfter: Reach = (text, at) => findClusterBreak(text, at, true);
const wordBefore: Reach = (text, at) => text.slice(0, at).trimEnd().search(/\S*$/u);
const wordAfter: Reach = (text, at) => at + /^\s*\S*/u.exec(text.slice(at))![0].length;

export function suggestingKeys(suggester: () => Suggester): Extension {
  /** At either end of the suggested words, the key does what it does anywhere else. */
  const within = (reach: Reach, erases: boolean) => (view: EditorView) => {
    const own = isSuggesting.peek() && !view.state.readOnly && suggester().atCursor;
    if (!own) return false;
    const { insert, caret, from } = own;
    const end = reach(insert, caret);
    if (end === caret) {
      if (erases && !caret && reach !== letterAfter && reach !== wordAfter)
        view.dispatch({ selection: { anchor: from } });
      return false;
    }
    if (erases) suggester().retype(Math.min(caret, end), Math.max(caret, end), "");
    else suggester().place(view.state.selection.main.head, end);
    return true;
  };
  const bindings = (
    [
      ["Backspace", letterBefore, wordBefore, true],
      ["Delete", letterAfter, wordAfter, true],
      ["ArrowLeft", letterBefore, wordBefore, false],
      ["ArrowRight", letterAfter, wordAfter, false],
    ] as const
  ).flatMap(([key, letter, word, erases]) => [
    { key, run: within(letter, erases), shift: erases ? within(letter, true) : undefined },
    { key: `Mod-${key}`, mac: `Alt-${key}`, run: within(word, erases) },
  ]);
  const handlers = EditorView.domEventHandlers({
    beforeinput({ inputType, data }, view) {
      if (inputType !== "insertText" || !data || !isSuggesting.peek() || view.state.readOnly)
        return false;
      type(view, suggester(), data);
      return true;
    },
    mousedown(event, view) {
      const added = event.button === 0 && !event.shiftKey && addedAt(event);
      if (!added) return false;
      view.focus();
      suggester().place(
        view.posAtDOM(added.element),
        isSuggesting.peek() ? added.offset : undefined,
      );
      suggester().choose(added.id);
      return true;
    },
    compositionstart(_event, view) {
      if (!isSuggesting.peek() || view.state.readOnly) return false;
      compose(view, (text) => type(view, suggester(), text));
      return true;
    },
  });
  return Prec.highest([keymap.of(bindings), handlers]);
}

function type(view: EditorView, suggester: Suggester, text: string) {
  const own = suggester.atCursor;
  if (own) suggester.retype(own.caret, own.caret, text);
  else view.dispatch(view.state.replaceSelection(text), { userEvent: "input.type" });
}

/** An input method needs real text to work on, so it is given a box at the cursor. */
function compose(view: EditorView, done: (text: string) => void) {
  const box = Object.assign(document.createElement("input"), { className: "composing" });
  box.ariaLabel = "The word that you are composing";
  const { left = 0, top = 0 } = view.coordsAtPos(view.state.selection.main.to, 1) ?? {};
  Object.assign(box.style, { left: `${left}px`, top: `${top}px` });
  const finish = () => {
    const { value } = box;
    box.onblur = null;
    box.value = "";
    if (document.activeElement === box) view.focus();
    box.remove();
    if (value) done(value);
  };
  box.addEventListener("compositionend", finish);
  box.onblur = finish;
  view.dom.append(box);
  box.focus({ preventScroll: true });
}
