// The toolbar above the text.

import type { StateCommand } from "@codemirror/state";
import { useLayoutEffect } from "preact/hooks";
import {
  clearFormatting,
  indent,
  setStyle,
  startNumbering,
  toggleDots,
  toggleEmphasis,
  toggleStyle,
} from "../editor/commands";
import { insertFootnote, leaveFootnote } from "../editor/footnotes";
import { editHeader, insertPageBreak } from "../editor/pages";
import { addColumn, addRow, deleteColumn, deleteRow, insertTable } from "../editor/tables";
import type { Emphasis } from "../format/formatting";
import { isInList, PLAIN } from "../format/styles";
import { type Choice, Menu } from "../parts/Menu";
import type { Editor } from "../editor/editor";
import { reverseDirection } from "../editor/reversing";
import { isSuggesting } from "../review/suggester";
import type { Within } from "./Shell";
import { askForLink, LinkTarget } from "./Linking";
import { askForReference } from "./Referring";

const MOD = navigator.platform.startsWith("Mac") ? "⌘" : "Ctrl+";

/** Outlines on a square of 20. */
const ICONS = {
  Undo: "M7 4 3 8l4 4M3 8h9a4 4 0 0 1 0 8H8",
  Redo: "m13 4 4 4-4 4m4-4H8a4 4 0 0 0 0 8h4",
  Bold: "M6 4h4.5a3 3 0 0 1 0 6H6zm0 6h5.5a3 3 0 0 1 0 6H6zM7 4v12",
  Italic: "M9 4h6M5 16h6m1-12L8 16",
  Underline: "M6 3v6a4 4 0 0 0 8 0V3M5 17h10",
  "Strike through": "M3 10h14m-3.5-4C13 3 6.5 3 6.5 6.5c0 .6.2 1.1.5 1.5m-1 6c1 3 7.5 3 7.5-.5V13",
  Link: "M8.5 11.5a3.5 3.5 0 0 0 5 0L16 9a3.5 3.5 0 0 0-5-5l-.5.5m1 4a3.5 3.5 0 0 0-5 0L4 11a3.5 3.5 0 0 0 5 5l.5-.5",
  "Bulleted list": "M8 5h9m-9 5h9m-9 5h9M3.5 5H4m-.5 5H4m-.5 5H4",
  "Numbered list": "M9 5h8m-8 5h8m-8 5h8M3 4l1.5-1v5M3 12.5c1-1.5 3-.5 2.3 1L3 16.5h3",
  Quotation: "M4 4v12M8 6h9m-9 4h9m-9 4h6",
  "Move out a level": "M10 5h7m-7 5h7m-7 5h7M6 7l-3 3 3 3",
  "Move in a level": "M10 5h7m-7 5h7m-7 5h7M3 7l3 3-3 3",
};

const EMPHASES: [keyof typeof ICONS, Emphasis, string][] = [
  ["Bold", "bold", "B"],
  ["Italic", "italic", "I"],
  ["Underline", "underline", "U"],
  ["Strike through", "strike", "Shift+X"],
];
const BLOCKS = [
  ["Bulleted list", "bullet", "Shift+8"],
  ["Numbered list", "number", "Shift+7"],
  ["Quotation", "quote", "Shift+9"],
] as const;

const MODES = [
  ["Editing", false, "What you type changes the text"],
  ["Suggesting", true, "What you type waits for an editor to accept it"],
] as const;

export function FormatBar({ dossier, editor }: Within & { editor: Editor }) {
  const { emphases, style, link } = editor.atCursor.value!;
  const run = (command: StateCommand) => () => editor.run(command);
  const perform = (command: StateCommand) => () => editor.perform(command);
  const choice = (label: string, command: StateCommand): Choice => [label, run(command)];
  useLayoutEffect(() => void (editor.askForLink = () => askForLink(dossier, editor)), [editor]);
  return (
    <div class="format-bar" role="group" aria-label="Formatting">
      <div>
        <Tool name="Undo" keys="Z" use={perform(editor.undo)} />
        <Tool name="Redo" keys="Shift+Z" use={perform(editor.redo)} />
      </div>
      <div class="paragraph-style">
        <Menu
          label={style.kind === "heading" ? `Heading ${style.level}` : "Normal text"}
          choices={[
            choice("Normal text", setStyle(PLAIN)),
            ...[1, 2, 3, 4].map((level) =>
              choice(`Heading ${level}`, setStyle({ kind: "heading", level })),
            ),
          ]}
        />
      </div>
      <div>
        {EMPHASES.map(([name, emphasis, keys]) => (
          <Tool
            name={name}
            keys={keys}
            isOn={emphases.includes(emphasis)}
            use={run(toggleEmphasis(emphasis))}
          />
        ))}
        <Tool name="Link" keys="K" isOn={!!link} use={() => askForLink(dossier, editor)} />
      </div>
      <div>
        {BLOCKS.map(([name, kind, keys]) => (
          <Tool name={name} keys={keys} isOn={style.kind === kind} use={run(toggleStyle(kind))} />
        ))}
        <Tool name="Move out a level" isOff={!isInList(style)} use={run(indent(-1))} />
        <Tool name="Move in a level" isOff={!isInList(style)} use={run(indent(1))} />
      </div>
      <div>
        <Menu
          label="Insert"
          choices={[
            style.kind === "note"
              ? choice("Back to the reference", leaveFootnote)
              : choice("Footnote", insertFootnote),
            !isSuggesting.value && ["Reference to a clause…", () => askForReference(editor)],
            ["Picture…", () => choosePictures(editor)],
            style.kind !== "row" && choice("Table", insertTable),
            style.kind === "row" && choice("Row below", addRow),
            style.kind === "row" && choice("Column after", addColumn),
            !/row|note|header/.test(style.kind) && choice("Page break", insertPageBreak),
            choice("Page header", editHeader),
          ]}
        />
        <Menu
          label="Format"
          choices={[
            style.kind === "number" &&
              style.depth > 0 &&
              choice(
                `Number this level as ${style.isDotted ? "(a), (b)" : "1.1, 1.2"}`,
                toggleDots,
              ),
            style.kind === "number" && choice("Continue the numbering above", startNumbering("+")),
            style.kind === "number" && choice("Restart the numbering", startNumbering(1)),
            style.kind === "row" && choice("Delete this row", deleteRow),
            style.kind === "row" && choice("Delete this column", deleteColumn),
            choice("Fixed width", toggleEmphasis("code")),
            choice("Reverse the direction", reverseDirection),
            choice("Clear formatting", clearFormatting),
          ]}
        />
      </div>
      <LinkTarget dossier={dossier} link={link} />
      <div class="mode" role="group" aria-label="What your typing does">
        {MODES.map(([name, suggests, title]) => (
          <button
            class="quiet"
            aria-pressed={isSuggesting.value === suggests}
            title={title}
            onClick={perform(() => ((isSuggesting.value = suggests), true))}
          >
            {name}
          </button>
        ))}
      </div>
    </div>
  );
}

interface ToolProps {
  name: keyof typeof ICONS;
  keys?: string;
  isOn?: boolean;
  isOff?: boolean;
  use(): void;
}

/** Pressing it leaves the focus in the text. */
function Tool({ name, keys, isOn, isOff, use }: ToolProps) {
  return (
    <button
      class="quiet tool"
      aria-label={name}
      aria-pressed={isOn}
      disabled={isOff}
      title={keys ? `${name} (${MOD}${keys})` : name}
      onMouseDown={(event) => event.preventDefault()}
      onClick={use}
    >
      <svg viewBox="0 0 20 20" aria-hidden="true">
        <path d={ICONS[name]} />
      </svg>
    </button>
  );
}

function choosePictures(editor: Editor) {
  const accept = "image/png,image/jpeg,image/gif,image/webp";
  const input = Object.assign(document.createElement("input"), {
    type: "file",
    multiple: true,
    accept,
  });
  input.onchange = () => editor.addPictures([...input.files!]);
  input.click();
}
