// Where the writing happens: one document, its comments, and the truth about what is saved.

import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { Editor } from "../editor/editor";
import { describeReach } from "../editor/marks";
import { offerToPrint } from "../export/print";
import { Avatar, Name } from "../parts/Name";
import { route } from "../route";
import { Outbox } from "../text/outbox";
import { claimAfterRescue } from "../text/rescue";
import { strandedIn } from "../text/stranded";
import { count, tint } from "../words";
import { Collisions, useCollisions } from "./Collisions";
import { Comments, UnsentComment } from "./Comments";
import { FileMenu, tellOfOmissions } from "./FileMenu";
import { Gone } from "./Filing";
import { FormatBar } from "./FormatBar";
import { Margin } from "./Margin";
import { Outline } from "./Outline";
import type { Within } from "./Shell";
import { Stranded } from "./Stranded";

export interface AtDesk extends Within {
  editor: Editor;
}

export function Desk({ dossier, document: id }: Within & { document: string }) {
  const sheet = useRef<HTMLDivElement>(null);
  const [editor, setEditor] = useState<Editor | null>(null);
  const isOpen = editor?.isOpen.value;
  const showsAuthors = !!editor?.showsAuthors.value;
  // There is room beside the text for one panel. Unless another is chosen, it is that of any collisions,
  // or else the margin.
  const [panel, setPanel] = useState<"outline" | "comments" | "margin" | null>(null);
  const [showsOutline, showsComments] = [panel === "outline", panel === "comments"];
  const document = dossier.document(id);
  const isGone = dossier.documents.value?.every((listed) => listed.id !== id);
  const open = dossier.threads.value.filter((thread) => thread.document === id && !thread.resolved);
  const collisions = useCollisions(dossier, id, !!editor?.company.value.length);

  const suggested = (isOpen && editor.suggester!.total.value) || 0;
  const isCommenting = !!isOpen && editor.subject.value !== null;
  const hasNotes = open.length > 0 || suggested > 0 || isCommenting;
  const showsMargin = hasNotes && (panel ? panel === "margin" : !collisions.total);

  // An editor that cannot reach a document which the peer lacks lets go of its typing, so that it can be discarded.
  const isMissing = !!isGone && !document && !dossier.isCutShort.value;
  const [isShut, setShut] = useState(false);
  const isCutOff = editor?.writer.obstacle.value === "unreachable";
  useEffect(() => setShut((wasShut) => isMissing && (wasShut || isCutOff)), [isMissing, isCutOff]);

  useLayoutEffect(() => {
    if (isShut) return setEditor(null);
    const parent = sheet.current!;
    const opening = claimAfterRescue(dossier, id).then(
      (outbox) => new Editor(dossier, id, outbox, parent),
    );
    opening.then(setEditor);
    return () => void opening.then((editor) => editor.close());
  }, [isShut]);
  function printable() {
    const { paragraphs, pictures } = editor!;
    // The browser's own command to print does not go by way of the menu.
    tellOfOmissions({ dossier, editor: editor! }, "paper");
    return { paragraphs, collisions, pictures };
  }
  useEffect(() => (isOpen ? offerToPrint(printable) : undefined), [isOpen, collisions]);
  useEffect(() => editor?.markCollisions(collisions.listed), [collisions, isOpen]);
  const { at, length = 0 } = route.value;
  useEffect(() => void (at !== undefined && editor?.reveal(at, length)), [route.value, isOpen]);
  const commentsBegun = editor?.commentsBegun.value;
  useLayoutEffect(
    () => void (commentsBegun && !showsComments && setPanel("margin")),
    [commentsBegun],
  );
  useEffect(() => void (panel === "margin" && !hasNotes && setPanel(null)), [hasNotes]);
  useEffect(() => void (route.value.remark && setPanel("comments")), [route.value]);

  return (
    <div class="desk">
      <header class="toolbar">
        <h1>
          <bdi>{document?.name ?? "Document"}</bdi>
        </h1>
        {editor && <Company dossier={dossier} editor={editor} />}
        <div class="tools">
          {panel && collisions.total > 0 && (
            <button class="quiet" onClick={() => setPanel(null)}>
              Collisions <span class="badge warning">{collisions.total}</span>
            </button>
          )}
          {suggested > 0 && !showsMargin && (
            <button class="quiet" onClick={() => setPanel("margin")}>
              Suggestions <span class="badge">{suggested}</span>
            </button>
          )}
          <button
            class="quiet"
            aria-pressed={showsOutline}
            onClick={() => setPanel(showsOutline ? null : "outline")}
          >
            Outline
          </button>
          <button
            class="quiet"
            aria-pressed={showsAuthors}
            onClick={() => editor && (editor.showsAuthors.value = !showsAuthors)}
          >
            Authors
          </button>
          <button
            class="quiet"
            aria-pressed={showsComments}
            onClick={() => setPanel(showsComments ? null : "comments")}
          >
            Comments {open.length > 0 && <span class="badge">{open.length}</span>}
          </button>
          <a class="button quiet" href={dossier.link("history", { document: id })}>
            History
          </a>
          {isOpen && document && <FileMenu dossier={dossier} editor={editor} document={document} />}
        </div>
      </header>
      {isOpen && dossier.canEdit.value && <FormatBar dossier={dossier} editor={editor} />}
      {isGone && <Gone dossier={dossier} document={id} />}
      <Stranded document={id} isMissing={isShut} />
      {isOpen && <UnsentComment dossier={dossier} editor={editor} />}
      {editor && showsAuthors && <Legend dossier={dossier} editor={editor} />}
      {editor && !isOpen && editor.writer.obstacle.value && !isGone && (
        <div class="page">
          <h2>This document cannot be opened just now</h2>
          <p>
            Tideline is not answering on this computer. Start it again with <code>tideline up</code>
            , and the document will open by itself. Nothing in it is lost.
          </p>
        </div>
      )}
      {!editor && !isShut && Outbox.countIn(id) > 0 && (
        <div class="page">
          <h2>Saving what you typed earlier…</h2>
          <p>The document opens as soon as Tideline has taken it all.</p>
        </div>
      )}
      <div class="desk-body">
        <div ref={sheet} class="sheet" />
        {isOpen && showsOutline && <Outline editor={editor} />}
        {editor && !panel && collisions.total > 0 && (
          <Collisions dossier={dossier} surface={editor} {...collisions} />
        )}
        {isOpen && showsMargin && <Margin dossier={dossier} editor={editor} />}
        {editor && showsComments && <Comments dossier={dossier} editor={editor} document={id} />}
      </div>
      {editor && (document || !isGone) && <Truth dossier={dossier} editor={editor} />}
    </div>
  );
}

function Company({ dossier, editor }: AtDesk) {
  return (
    <div class="company">
      {editor.company.value.map((key) => (
        <Avatar key={key} person={dossier.person(key)} />
      ))}
    </div>
  );
}

function Legend({ dossier, editor }: AtDesk) {
  return (
    <ul class="legend" aria-label="Who wrote what is on screen">
      {editor.authors.value.map((key) => (
        <li key={key} class={tint(key)}>
          <Name person={dossier.person(key)} />
        </li>
      ))}
    </ul>
  );
}

function Truth({ dossier, editor }: AtDesk) {
  const [state, words] = truth({ dossier, editor });
  return (
    <footer class="truth">
      <p
        class={`state ${state}`}
        data-testid="truth"
        role={state === "unsaved" ? "alert" : undefined}
      >
        {words}
      </p>
      {!editor.writer.isSaving.value && <p class="provenance">{editor.provenance}</p>}
    </footer>
  );
}

function truth({ dossier, editor }: AtDesk): [state: string, words: string] {
  const [obstacle, latest] = [editor.writer.obstacle.value, editor.latest.value];
  const drafts = editor.isOpen.value ? editor.suggester!.drafts : undefined;
  if (drafts?.obstacle.value && !editor.writer.unsaved.value) {
    const fate = drafts.isKept.value ? "but kept in this browser" : "so leave this window open";
    const { message } = drafts.obstacle.value;
    return [
      "unsaved",
      `${count(drafts.unsaved.value, "suggestion")} not saved, ${fate}. ${message}`,
    ];
  }
  if (obstacle) {
    const { unsaved, kept, lacksRoom } = editor.writer;
    // An edit is said to be kept only once it is.
    const edits = lacksRoom.value ? unsaved.value : Math.min(unsaved.value, kept.value);
    const cause =
      obstacle === "unreachable" ? "Tideline is not answering: is it running?" : obstacle.message;
    const takesTyping = editor.isOpen.value && dossier.canEdit.value;
    if (!edits)
      return ["unsaved", takesTyping ? `${cause} What you type is kept in this browser.` : cause];
    const fate = lacksRoom.value
      ? "and too much for this browser to keep: leave this window open"
      : "but kept in this browser";
    return ["unsaved", `${count(edits, "edit")} not saved, ${fate}. ${cause}`];
  }
  if (!editor.isOpen.value || !dossier.status.value) return ["waiting", "Opening…"];
  if (editor.writer.isSaving.value || drafts?.unsaved.value) return ["waiting", "Saving…"];
  if (strandedIn(editor.document).length)
    return ["unsaved", "Some of your typing is not saved. It is shown above the text."];
  if (dossier.isRemoved.value) return ["waiting", "Your copy stops here"];
  if (dossier.status.value.extract) return ["waiting", "As a file gave it, for reading only"];
  if (!dossier.status.value.complete)
    return ["waiting", "Still arriving. You can write once it is all here."];
  if (dossier.isWritingPaused.value) {
    const isRemoval = dossier.status.value.standing === "announced";
    const change = isRemoval ? "you seem to be removed" : "your role is changing";
    const cause = dossier.isRemovalExpected.value ? change : "the work has moved";
    return ["waiting", `Paused, because ${cause}`];
  }
  if (dossier.isRemovalExpected.value)
    return ["provisional", "Saved on this computer, but likely to be excluded"];
  if (!dossier.canEdit.value) return ["waiting", "You can read this, but not change it"];
  if (editor.writer.outbox.hasCompany)
    return ["waiting", "What you typed in another window is not all saved yet"];
  return latest
    ? [latest.awaited ? "provisional" : "settled", `Saved · ${describeReach(latest)}`]
    : ["settled", "Saved"];
}
