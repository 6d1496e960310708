// CodeMirror, joined to a writer: local changes go to the peer, and the peer's come here.

import { standardKeymap } from "@codemirror/commands";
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
import { Pictures } from "../exhibits/pictures";
import { type Paragraph, paragraphsOf } from "../export/paragraphs";
import type { Formatting } from "../format/formatting";
import { Problem } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import type { Accepted, Collision, Marks, Moment, Reach, Thread } from "../peer/types";
import { suggestingKeys } from "../review/keys";
import { redline } from "../review/redline";
import { isSuggesting, Suggester } from "../review/suggester";
import { Outbox } from "../text/outbox";
import { toPoints, toUnits, wholePoints } from "../text/units";
import { type Screen, Writer } from "../text/writer";
import { composition, disturbsComposition } from "./composition";
import { type AtCursor, formattingAtCursor } from "./cursor";
import { offerFocus } from "./focus";
import { Follower } from "./following";
import { type Heading, headingsOf } from "./headings";
import { History } from "./history";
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
import { editingRules } from "./rules";
import { shortcuts } from "./shortcuts";
import { explain, formatted, formattingOf, showFormatting, unedited } from "./state";
import { labelWarning } from "./label-warning";
import { addPictures, transfers } from "./transfers";
import { wordsAround } from "./undo-hazards";

/** The line being typed is kept clear of a notice. */
const NOTICE_HEIGHT_PX = 200;

/** How many documents that are not open keep their undo history. */
const REMEMBERED_DOCUMENTS = 20;

/** The place of so many comments and suggestions is measured at a time, each of which takes the browser a moment. */
const MOST_ANCHORS = 120;
const LINE_PX = 24;

const REFUSAL = "Nothing was changed. A colleague has since written there";

const fromPeer = Annotation.define<true>();
/** The history of each document that was left, with the text that it fits, from the oldest. */
const left = new Map<string, { history: History; text: Text; version?: Moment }>();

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
  /** How often the user has asked to comment. Each time, the next key belongs in the comment's box. */
  readonly commentsBegun = signal(0);
  readonly atCursor = signal<AtCursor | null>(null);
  /** What the shortcut for a link does. */
  askForLink?: () => void;
  readonly pictures: Pictures;
  readonly writer: Writer;
  /** It is there once the document is open. */
  suggester?: Suggester;

  private history = new History();
  private readonly follower = new Follower();
  private collisions: Collision[] = [];
  private view?: EditorView;
  private stopFollowingMode?: () => void;
  private relayout?: () => void;
  private subjectRange = { from: 0, to: 0 };

  constructor(
    private readonly dossier: Dossier,
    readonly document: string,
    outbox: Outbox,
    private readonly parent: HTMLElement,
  ) {
    this.pictures = new Pictures(dossier);
    this.writer = new Writer(
      { dossier: dossier.id, document },
      outbox,
      this,
      left.get(document)?.version,
    );
  }

  close() {
    this.stopFollowingMode?.();
    if (this.view && !this.history.isEmpty) {
      const { history, writer, view } = this;
      left.set(this.document, { history, text: view.state.doc, version: writer.savedVersion });
      if (left.size > REMEMBERED_DOCUMENTS) left.delete(left.keys().next().value!);
    }
    this.suggester?.drafts.close();
    this.writer.leave();
    this.view?.destroy();
    this.pictures.close();
  }

  get text(): string {
    return this.view?.state.doc.toString() ?? "";
  }

  get state(): EditorState | undefined {
    return this.view?.state;
  }

  get paragraphs(): Paragraph[] {
    return this.view ? paragraphsOf(this.view.state.doc, formattingOf(this.view.state)) : [];
  }

  readonly undo: StateCommand = ({ state, dispatch }) => this.replay("undo", state, dispatch);
  readonly redo: StateCommand = ({ state, dispatch }) => this.replay("redo", state, dispatch);

  /** Runs a command that does nothing but dispatch, and so can be tried on suggested lines too. */
  run(command: StateCommand) {
    this.perform(() => this.suggester!.run(command));
  }

  /** Runs any other. */
  perform(command: StateCommand) {
    if (!this.view) return;
    command(this.view);
    this.view.focus();
  }

  /** Puts pictures in the text at the cursor, and tells the user if that fails. */
  addPictures(files: File[]) {
    if (this.view) addPictures(this.view, this.dossier, files);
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

  headings(): Heading[] {
    return this.view ? headingsOf(this.view.state) : [];
  }

  revealHeading(index: number) {
    const anchor = this.headings()[index]?.start;
    if (anchor === undefined) return;
    const effects = EditorView.scrollIntoView(anchor, { y: "start" });
    this.view!.dispatch({ selection: { anchor }, effects });
    this.view!.focus();
  }

  /** Goes to a comment: where its mark has moved to, or failing that where it last was. */
  revealThread(id: string, lastAt: number) {
    const { state } = this.view!;
    const mark = state.field(threads.field).iter();
    while (mark.value && mark.value.spec.id !== id) mark.next();
    this.reveal(mark.value ? toPoints(state.doc, mark.from) : lastAt, 0);
  }

  revealSuggestion(id: string) {
    const { view, suggester } = this;
    const listed = suggester!.listed.peek().find(({ suggestion }) => suggestion.id === id);
    if (listed) view!.dispatch({ selection: { anchor: listed.to }, scrollIntoView: true });
    suggester!.choose(id);
    view!.focus();
  }

  /** How far down the window each comment and suggestion that is in sight begins, by its id. */
  anchorsInSight(all: Thread[]): Map<string, number> {
    const [view, places] = [this.view!, new Map<string, number>()];
    const { top, bottom } = view.scrollDOM.getBoundingClientRect();
    const [first, last] = [top, bottom].map((it) => view.lineBlockAtHeight(it - view.documentTop));
    const note = (id: string, from: number, to: number) =>
      void (from <= last.to && to >= first.from && places.set(id, Math.max(from, first.from)));
    // A comment whose words have gone has no mark.
    for (const { id, at, quote, resolved } of all)
      if (!quote && !resolved) note(id, toUnits(view.state.doc, at), toUnits(view.state.doc, at));
    view.state.field(threads.field).between(first.from, last.to, (from, to, { spec }) => {
      note(spec.id, from, to);
    });
    for (const { suggestion, from, to } of this.suggester!.listed.peek())
      note(suggestion.id, from, to);
    const tops = [...places]
      .slice(0, MOST_ANCHORS)
      .map(([id, at]) => [id, this.topAt(at)] as const);
    return new Map(tops.filter(([, at]) => at > top - LINE_PX && at < bottom));
  }

  get topOfSubject(): number {
    return this.topAt(this.subjectRange.from);
  }

  /** Tells, at most once a frame, that lines may have moved on screen, until the returned function is called. */
  onRelayout(listener: () => void): () => void {
    let frame: number | undefined;
    const tell = () => ((frame = undefined), listener());
    this.relayout = () => (frame ??= requestAnimationFrame(tell));
    return () => {
      this.relayout = undefined;
      if (frame) cancelAnimationFrame(frame);
    };
  }

  /** Scrolls the text for a wheel that turns beside it. */
  scrollBy({ deltaY, target }: WheelEvent) {
    const card = (target as Element).closest(".track > *");
    if (!card || card.scrollHeight <= card.clientHeight) this.view?.scrollDOM.scrollBy(0, deltaY);
  }

  private topAt(position: number): number {
    const view = this.view!;
    return view.coordsAtPos(position)?.top ?? view.lineBlockAt(position).top + view.documentTop;
  }

  /** Takes the selection, or else the word at the cursor, as the subject of a comment. */
  beginComment(): boolean {
    if (!this.view || this.view.state.readOnly) return false;
    const { state } = this.view;
    const { main } = state.selection;
    const { from, to } = main.empty ? (state.wordAt(main.head) ?? main) : main;
    this.subjectRange = { from, to };
    this.view.contentDOM.blur();
    this.subject.value = state.sliceDoc(from, to);
    this.commentsBegun.value++;
    return true;
  }

  async comment(text: string, token: string) {
    const { from: start, to: end } = this.subjectRange;
    const words = this.view!.state.sliceDoc(start, Math.max(start, end));
    if (words !== this.subject.peek()) {
      this.subject.value = words;
      if (words)
        throw new Problem(
          "conflict",
          "the words have changed since you selected them",
          "read them above, and send your comment again if it still fits",
        );
      this.dossier.notices.message.value =
        "Your comment is not saved, since the words that you selected are gone. Select others to go on with it.";
      throw new Problem("conflict", "nothing is selected");
    }
    const settled = this.writer.settledAt([this.subjectRange.from, this.subjectRange.to]);
    if (!settled)
      throw new Problem("conflict", "the text is not saved yet", "try again once it is");
    const [from, to] = settled.points;
    const comment = { document: this.document, ...settled.version, from, to, text, token };
    await this.dossier.post("comments", { comment });
    this.endComment();
  }

  endComment() {
    this.subject.value = null;
    if (document.activeElement?.closest(".subject")) this.view?.focus();
    else offerFocus(this.view);
  }

  open(text: Text, leftUnsaved: ChangeSet, formatting: Formatting) {
    const mode = new Compartment();
    const extensions = [formatted.init(() => unedited(formatting)), this.extensions(), mode.of([])];
    const state = EditorState.create({ doc: leftUnsaved.apply(text), extensions });
    const dispatchTransactions = (all: readonly Transaction[]) => {
      const suggested = isSuggesting.peek() && all.find(isEdit);
      if (suggested) return this.suggester!.take(suggested);
      // The writer hears first, so that no failure to draw can leave an edit on screen and unsaved.
      for (const edit of all.filter(isEdit)) {
        this.history.record(edit);
        this.writer.edit(edit.changes, edit.state.field(formatted).set);
      }
      for (const own of all.filter((it) => !it.annotation(fromPeer))) this.follower.record(own);
      for (const it of all) if (it.docChanged) this.suggester?.map(it.changes);
      view.update(all);
    };
    const view = new EditorView({ state, parent: this.parent, dispatchTransactions });
    this.view = view;
    this.suggester = new Suggester(
      this.dossier,
      this.document,
      view,
      () => this.writer.savedVersion,
    );
    const earlier = left.get(this.document);
    if (earlier?.text.eq(view.state.doc)) this.history = earlier.history;
    left.delete(this.document);
    this.stalled(leftUnsaved);
    const invitation = placeholder("Start writing. Every keystroke is saved.");
    this.stopFollowingMode = effect(() => {
      const access = this.dossier.canEdit.value ? invitation : EditorState.readOnly.of(true);
      view.dispatch({
        effects: mode.reconfigure([access, this.showsAuthors.value ? authorship.drawn : []]),
      });
    });
    offerFocus(view);
    this.isOpen.value = true;
  }

  get isComposing(): boolean {
    return !!this.view?.compositionStarted;
  }

  isDisturbedBy(changes: ChangeSet): boolean {
    return !!this.view && disturbsComposition(this.view, changes);
  }

  change(changes: ChangeSet, formatting: Formatting, continues = false, accepted: Accepted[] = []) {
    const [effects, annotations] = [showFormatting.of(formatting), fromPeer.of(true)];
    const followed = this.view && this.follower.follow(this.view.state, changes);
    const continued = continues ? this.view?.state.selection.map(changes, 1) : undefined;
    this.suggester?.receive(changes, accepted, followed, (selection = continued) =>
      this.view!.dispatch({ changes, selection, effects, annotations, filter: false }),
    );
    this.history.map(changes);
    // The writer is still taking in the change, and cannot yet be given an edit.
    if (followed) queueMicrotask(() => this.follower.arrive(this.view!));
    // A collision can be heard of before the last of its text.
    if (this.collisions.length) this.markCollisions(this.collisions);
  }

  mark(marks: Marks, locate: (points: number) => number) {
    const effects = drawMarks(marks, locate, this.dossier);
    // Redrawing the word that an input method is working on could end its composition.
    if (this.view && !this.view.composing)
      this.view.dispatch({ effects: [...effects, ...this.suggester!.list(marks, locate)] });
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
    if (this.view) this.history.recordChoice(this.view.state, takeBack);
    offerFocus(this.view);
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

  private replay(...[direction, state, dispatch]: Parameters<History["replay"]>): boolean {
    if (isSuggesting.peek()) return (direction === "undo" && this.suggester!.undo(), true);
    const { message } = this.dossier.notices;
    if (this.history.replay(direction, state, dispatch)) {
      if (message.peek().startsWith(REFUSAL)) message.value = "";
      return true;
    }
    const at = this.history.refusedAt;
    this.view?.dispatch({ effects: EditorView.scrollIntoView(at, { y: "nearest" }) });
    const words = wordsAround(state.doc, at);
    message.value = `${REFUSAL}${words && `, at “${words}”`}, and to ${direction} this could change how their words read or put them in another column. Try again to ${direction} your other changes.`;
    return true;
  }

  private extensions(): Extension {
    return [
      reading("Document text", this.dossier, this.pictures),
      composition,
      suggestingKeys(() => this.suggester!),
      [redline.field, redline.drawn],
      EditorView.domEventObservers({ scroll: () => this.relayout?.() }),
      keymap.of([
        { key: "Mod-z", run: this.undo },
        { key: "Mod-y", run: this.redo },
        { key: "Mod-Shift-z", run: this.redo },
        { key: "Mod-k", run: () => (this.askForLink?.(), true) },
        { key: "Mod-Alt-m", run: () => this.beginComment() },
        ...shortcuts.map(({ run, shift, ...binding }) => ({
          ...binding,
          run: () => this.suggester!.run(run),
          shift: shift && (() => this.suggester!.run(shift)),
        })),
        ...standardKeymap,
      ]),
      EditorView.domEventHandlers({ beforeinput: (event, view) => this.intercept(event, view) }),
      EditorView.contentAttributes.of({ spellcheck: "true" }),
      EditorView.inputHandler.of((view, _from, _to, text) => this.follower.typeAside(view, text)),
      transfers(this.dossier),
      labelWarning((warning) => (this.dossier.notices.message.value = warning)),
      editingRules,
      EditorState.transactionFilter.of((typed) => {
        const changes = typed.docChanged && wholePoints(typed.startState.doc, typed.changes);
        const { selection, effects } = typed;
        const userEvent = typed.annotation(Transaction.userEvent);
        return changes ? { changes, selection, effects, userEvent, scrollIntoView: true } : typed;
      }),
      EditorState.transactionExtender.of((typed) =>
        typed.docChanged && !typed.annotation(fromPeer) && this.writer.obstacle.peek()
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

  /** Carries out what the browser is about to do, where it would do that badly. */
  private intercept({ inputType, data }: InputEvent, view: EditorView): boolean {
    if (inputType === "historyUndo") return this.undo(view);
    if (inputType === "historyRedo") return this.redo(view);
    // Typing over a selection, the browser would try to keep its look with markup of its own.
    const { state } = view;
    if (inputType !== "insertText" || !data || view.compositionStarted) return false;
    if (state.selection.main.empty || state.readOnly) return false;
    view.dispatch(state.replaceSelection(data), { scrollIntoView: true, userEvent: "input.type" });
    return true;
  }

  private follow(update: ViewUpdate) {
    const { changes, state, selectionSet, viewportChanged, docChanged } = update;
    for (const effect of update.transactions.flatMap(({ effects }) => effects))
      if (effect.is(explain)) this.dossier.notices.message.value = effect.value;
    const atCursor = formattingAtCursor(state);
    if (JSON.stringify(atCursor) !== JSON.stringify(this.atCursor.peek()))
      this.atCursor.value = atCursor;
    const { from, to } = this.subjectRange;
    this.subjectRange = { from: changes.mapPos(from, 1), to: changes.mapPos(to, -1) };
    const { head } = state.selection.main;
    this.provenance.value = authorship.at(state, head)?.spec.attributes.title ?? "";
    this.thread.value = threads.at(state, head)?.spec.id;
    this.suggester?.follow(selectionSet ? update.startState.selection.main.head : undefined);
    this.relayout?.();
    if ((selectionSet || viewportChanged) && !docChanged && !this.writer.unsaved.peek())
      this.settled();
  }
}

function setKeys(list: Signal<string[]>, keys: string[]) {
  if (keys.join() !== list.peek().join()) list.value = keys;
}

/** Whether the user has changed the text or its formatting. */
function isEdit(transaction: Transaction): boolean {
  const [before, after] = [transaction.startState, transaction.state].map(formattingOf);
  return before !== after && !transaction.annotation(fromPeer);
}
