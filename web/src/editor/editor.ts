// CodeMirror, joined to a writer: local changes go to the peer, and the peer's come here.

import { defaultKeymap, history, historyKeymap } from "@codemirror/commands";
import {
  Annotation,
  type ChangeSet,
  Compartment,
  EditorState,
  type Extension,
  type StateCommand,
  type Text,
  Transaction,
} from "@codemirror/state";
import { Decoration, EditorView, keymap, placeholder, type ViewUpdate } from "@codemirror/view";
import { effect, type Signal, signal } from "@preact/signals";
import { Problem } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import type { Collision, Marks, Reach } from "../peer/types";
import { Outbox } from "../text/outbox";
import { toPoints, toUnits, wholePoints } from "../text/units";
import { type Screen, Writer } from "../text/writer";
import { choices, recordChoice } from "./choices";
import { bold, italic, newLine } from "./commands";
import { composition, disturbsComposition } from "./composition";
import {
  authorship,
  drawCollisions,
  drawMarks,
  layers,
  markUnsaved,
  threads,
  unsaved,
} from "./marks";
import { reading } from "./reader";
import { transfers } from "./transfers";

/** The line being typed is kept clear of a notice. */
const NOTICE_HEIGHT_PX = 200;

const fromPeer = Annotation.define<true>();
/** Undo takes back only what was typed here. */
const notTyped = [fromPeer.of(true), Transaction.addToHistory.of(false)];

export class Editor implements Screen {
  readonly isOpen = signal(false);
  readonly showsAuthors = signal(false);
  /** How far this person's latest edit has got. */
  readonly latest = signal<Reach | null>(null);
  /** The keys of the colleagues whose cursors are in the document. */
  readonly company = signal<string[]>([]);
  /** The keys of those who wrote what is on screen. */
  readonly authors = signal<string[]>([]);
  /** Who wrote the text at the cursor, and the comment on it. */
  readonly provenance = signal("");
  readonly thread = signal<string | undefined>(undefined);
  /** The text that a comment is being written about. */
  readonly subject = signal<string | null>(null);
  readonly writer: Writer;

  private collisions: Collision[] = [];
  private view?: EditorView;
  private stopFollowingMode?: () => void;
  private subjectRange = { from: 0, to: 0 };

  constructor(
    private readonly dossier: Dossier,
    private readonly document: string,
    outbox: Outbox,
    private readonly parent: HTMLElement,
  ) {
    this.writer = new Writer({ dossier: dossier.id, document }, outbox, this);
  }

  close() {
    this.stopFollowingMode?.();
    this.writer.leave();
    this.view?.destroy();
  }

  get text(): string {
    return this.view?.state.doc.toString() ?? "";
  }

  run(command: StateCommand) {
    if (!this.view) return;
    command(this.view);
    this.view.focus();
  }

  /** Selects a stretch that is given in code points. */
  reveal(at: number, length: number) {
    if (!this.view) return;
    const [anchor, head] = [at, at + length].map((points) => toUnits(this.view!.state.doc, points));
    this.view.dispatch({
      selection: { anchor, head },
      effects: EditorView.scrollIntoView(anchor, { y: "center" }),
    });
    this.view.focus();
  }

  /** Goes to a comment: where its mark has moved to, or failing that where it last was. */
  revealThread(id: string, lastAt: number) {
    const { state } = this.view!;
    const mark = state.field(threads.field).iter();
    while (mark.value && mark.value.spec.id !== id) mark.next();
    this.reveal(mark.value ? toPoints(state.doc, mark.from) : lastAt, 0);
  }

  /** Takes the selection, or else the word at the cursor, as the subject of a comment. */
  beginComment(): boolean {
    if (!this.view || this.view.state.readOnly) return false;
    const { state } = this.view;
    const { main } = state.selection;
    const { from, to } = main.empty ? (state.wordAt(main.head) ?? main) : main;
    this.subjectRange = { from, to };
    this.subject.value = state.sliceDoc(from, to);
    return true;
  }

  async comment(text: string) {
    const settled = this.writer.settledAt([this.subjectRange.from, this.subjectRange.to]);
    if (!settled)
      throw new Problem("conflict", "the text is not saved yet", "try again once it is");
    const [from, to] = settled.points;
    const comment = { document: this.document, operations: settled.operations, from, to, text };
    await this.dossier.post("comments", { comment });
    this.endComment();
  }

  endComment() {
    this.subject.value = null;
    this.view?.focus();
  }

  open(text: Text, leftUnsaved: ChangeSet) {
    const mode = new Compartment();
    const state = EditorState.create({ doc: text, extensions: [this.extensions(), mode.of([])] });
    const view = (this.view = new EditorView({ state, parent: this.parent }));
    view.dispatch({ changes: leftUnsaved, annotations: notTyped, filter: false });
    this.stalled(leftUnsaved);
    const invitation = placeholder("Start writing. Every keystroke is saved.");
    this.stopFollowingMode = effect(() => {
      const access = this.dossier.canEdit.value ? invitation : EditorState.readOnly.of(true);
      view.dispatch({
        effects: mode.reconfigure([access, this.showsAuthors.value ? authorship.drawn : []]),
      });
    });
    if (!document.activeElement?.closest("input, textarea, dialog")) view.focus();
    this.isOpen.value = true;
  }

  isDisturbedBy(changes: ChangeSet): boolean {
    return !!this.view && disturbsComposition(this.view, changes);
  }

  change(changes: ChangeSet) {
    this.view?.dispatch({ changes, annotations: notTyped, filter: false });
    // A collision can be heard of before the last of its text.
    if (this.collisions.length) this.markCollisions(this.collisions);
  }

  mark(marks: Marks, locate: (points: number) => number) {
    const effects = drawMarks(marks, locate, this.dossier);
    // Redrawing the word that an input method is working on could end its composition.
    if (!this.view?.composing) this.view?.dispatch({ effects });
    this.latest.value = marks.latest ?? null;
    setKeys(
      this.company,
      marks.cursors.map(({ key }) => key),
    );
    setKeys(this.authors, marks.authors);
  }

  markCollisions(collisions: Collision[]) {
    this.collisions = collisions;
    if (this.view && !this.view.composing)
      this.view.dispatch({ effects: drawCollisions(this.view.state, collisions) });
  }

  recordChoice(takeBack: () => void) {
    this.view?.dispatch(recordChoice(takeBack));
    this.view?.focus();
  }

  stalled(changes: ChangeSet) {
    this.view?.dispatch({ effects: markUnsaved(Decoration.none, changes) });
  }

  settled() {
    if (!this.view) return;
    if (this.view.state.field(unsaved.field).size) this.view.dispatch({ effects: unsaved.of([]) });
    const { anchor, head } = this.view.state.selection.main;
    const { from } = this.view.visibleRanges[0] ?? this.view.viewport;
    this.writer.look({ from, to: this.view.viewport.to, anchor, head });
  }

  private extensions(): Extension {
    return [
      reading("Document text"),
      history(),
      choices,
      composition,
      keymap.of([
        { key: "Mod-b", run: bold },
        { key: "Mod-i", run: italic, preventDefault: true },
        { key: "Mod-Alt-m", run: () => this.beginComment() },
        { key: "Enter", run: newLine },
        ...historyKeymap,
        ...defaultKeymap,
      ]),
      EditorView.contentAttributes.of({ spellcheck: "true" }),
      transfers((message) => (this.dossier.notices.message.value = message)),
      EditorState.transactionFilter.of((typed) => {
        const changes = typed.docChanged && wholePoints(typed.startState.doc, typed.changes);
        return changes ? { changes, selection: typed.selection, scrollIntoView: true } : typed;
      }),
      EditorState.transactionExtender.of((typed) =>
        isTyped(typed) && this.writer.obstacle.peek()
          ? { effects: markUnsaved(typed.startState.field(unsaved.field), typed.changes) }
          : null,
      ),
      EditorView.scrollMargins.of(() => ({
        bottom: this.dossier.notices.shown.peek().length ? NOTICE_HEIGHT_PX : 0,
      })),
      layers,
      EditorView.updateListener.of((update) => this.follow(update)),
    ];
  }

  private follow({
    transactions,
    changes,
    state,
    selectionSet,
    viewportChanged,
    docChanged,
  }: ViewUpdate) {
    for (const typed of transactions.filter(isTyped)) this.writer.edit(typed.changes);
    const { from, to } = this.subjectRange;
    this.subjectRange = { from: changes.mapPos(from, 1), to: changes.mapPos(to, -1) };
    const { head } = state.selection.main;
    this.provenance.value = authorship.at(state, head)?.spec.attributes.title ?? "";
    this.thread.value = threads.at(state, head)?.spec.id;
    if ((selectionSet || viewportChanged) && !docChanged && !this.writer.unsaved.peek())
      this.settled();
  }
}

function setKeys(list: Signal<string[]>, keys: string[]) {
  if (keys.join() !== list.peek().join()) list.value = keys;
}

function isTyped(transaction: Transaction): boolean {
  return transaction.docChanged && !transaction.annotation(fromPeer);
}
