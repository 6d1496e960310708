import { useEffect, useLayoutEffect, useRef } from "preact/hooks";
import { Abridged } from "../parts/Abridged";
import { Failure, type Fields, Form } from "../parts/Form";
import { useAction } from "../parts/hooks";
import { Signature } from "../parts/Name";
import type { Thread } from "../peer/types";
import { forBox } from "../text/unseen";
import { route } from "../route";
import {
  beginDraft,
  claimsFocus,
  draftOf,
  isWrittenIn,
  keepDraft,
  rewordingOf,
  tokenFor,
} from "../text/drafts";
import { claimedTime, shorten } from "../words";
import type { AtDesk } from "./Desk";
import { MentionChoices, WithMentions } from "./Mentions";
import type { Within } from "./Shell";

export function Comments({ dossier, editor, document }: AtDesk & { document: string }) {
  useEffect(() => dossier.followThreads(), [dossier]);
  const threads = dossier.threads.value
    .filter((thread) => thread.document === document)
    .sort((one, other) => one.at - other.at);
  // A thread that a colleague resolves stays in view while something is being written in it.
  const isPutAway = (thread: Thread) => thread.resolved && !isWrittenIn(thread);
  const cards = (putAway: boolean) =>
    threads
      .filter((thread) => isPutAway(thread) === putAway)
      .map((thread) => <Card key={thread.id} dossier={dossier} editor={editor} thread={thread} />);
  const [open, resolved, subject] = [cards(false), cards(true), editor.subject.value];
  return (
    <aside class="comments" aria-label="Comments">
      {!subject && dossier.canEdit.value && (
        <button title="Ctrl+Alt+M" onClick={() => editor.beginComment()}>
          Comment on the selection
        </button>
      )}
      {subject !== null && <NewComment dossier={dossier} editor={editor} />}
      {open}
      {!open.length && !subject && <p class="soft">No open comments.</p>}
      {resolved.length > 0 && (
        <details open={threads.some((it) => isPutAway(it) && isSought(it))}>
          <summary>{resolved.length} resolved</summary>
          {resolved}
        </details>
      )}
    </aside>
  );
}

/** The box for a comment that has been begun. */
export function NewComment({ dossier, editor }: AtDesk) {
  const [subject, card] = [editor.subject.value, useRef<HTMLDivElement>(null)];
  useLayoutEffect(() => {
    // With nothing selected there is no box, but the comment must not be typed into the text.
    (card.current!.querySelector("textarea") ?? card.current!).focus({ preventScroll: true });
  }, [editor.commentsBegun.value]);
  return subject ? (
    <div ref={card} class="thread current subject">
      <blockquote dir="auto">{shorten(subject, 120)}</blockquote>
      <Remark
        dossier={dossier}
        label="Comment"
        draft={editor.document}
        say={({ text, token }) => editor.comment(text, token)}
        cancelled={() => editor.endComment()}
      />
    </div>
  ) : (
    <div ref={card} tabindex={-1} onBlur={() => editor.subject.peek() || editor.endComment()}>
      <Failure message="First select some text in the document." />
    </div>
  );
}

/** A comment that has outlived its box, as it does a reload, and has no words to go on. */
export function UnsentComment({ editor }: AtDesk) {
  const text = draftOf(editor.document);
  if (!text || editor.subject.value) return null;
  return (
    <section class="banner stacked unsent" aria-label="A comment that is not sent">
      <p>
        <strong>This comment is not sent.</strong> To finish it, select the words that it is about.
      </p>
      <div>
        <blockquote class="excerpt" dir="auto">
          {text}
        </blockquote>
        <button class="quiet" onClick={() => editor.beginComment()}>
          Put it on the selection
        </button>
        <button class="quiet" onClick={() => keepDraft(editor.document, undefined)}>
          Discard
        </button>
      </div>
    </section>
  );
}

/** Whether the address leads to one of a thread's remarks. */
function isSought({ remarks }: Thread): boolean {
  return remarks.some(({ id }) => id === route.value.remark);
}

export function Card({ dossier, editor, thread }: AtDesk & { thread: Thread }) {
  const { failure, run } = useAction();
  const reply = ({ text, token }: Fields) =>
    dossier.post("comments", { reply: { thread: thread.id, text, token } });
  const toggle = () =>
    dossier.post("comments", { resolve: { thread: thread.id, resolved: !thread.resolved } });
  const card = useRef<HTMLElement>(null);
  const sought = isSought(thread);
  useEffect(() => void (sought && card.current?.scrollIntoView({ block: "nearest" })), [sought]);
  const isCurrent = sought || editor.thread.value === thread.id;
  return (
    <article ref={card} class={`thread ${isCurrent ? "current" : ""}`}>
      <button
        class="quote"
        dir="auto"
        title="Show in the document"
        onClick={() => editor.revealThread(thread.id, thread.at)}
      >
        {shorten(thread.quote, 120) || "(The text is gone.)"}
      </button>
      {thread.former_quote && (
        <p class="soft">
          It read: <del dir="auto">{shorten(thread.former_quote, 120)}</del>
        </p>
      )}
      {thread.remarks.map((remark) => (
        <Said key={remark.id} dossier={dossier} remark={remark} />
      ))}
      <Failure message={failure} />
      {draftOf(thread.id) !== undefined ? (
        <Remark dossier={dossier} label="Reply" draft={thread.id} say={reply} />
      ) : (
        dossier.canEdit.value && (
          <div class="buttons start">
            <button class="quiet" onClick={() => beginDraft(thread.id, "")}>
              Reply
            </button>
            <button class="quiet" onClick={() => run(toggle)}>
              {thread.resolved ? "Reopen" : "Resolve"}
            </button>
          </div>
        )
      )}
    </article>
  );
}

function Said({ dossier, remark }: Within & { remark: Thread["remarks"][number] }) {
  const { id, author, text, is_reworded, claimed_at_s, may_be_earlier } = remark;
  const draft = rewordingOf(id);
  const reword = ({ text }: Fields) => dossier.post("comments", { reword: { remark: id, text } });
  const isOpen = draftOf(draft) !== undefined;
  return (
    <div class="remark">
      <Signature signer={author} claimed={remark.claimed_author} />{" "}
      <small>
        {claimedTime(claimed_at_s)}
        {may_be_earlier && " or earlier"}
        {is_reworded && " · edited"}
      </small>
      {author.key === dossier.me && !remark.claimed_author && dossier.canEdit.value && !isOpen && (
        <button class="quiet" onClick={() => beginDraft(draft, forBox(text))}>
          Edit
        </button>
      )}
      {isOpen ? (
        <Remark dossier={dossier} label="Change" draft={draft} say={reword} />
      ) : (
        <p class="said" dir="auto">
          <Abridged text={text} draw={(it) => <WithMentions dossier={dossier} text={it} />} />
        </p>
      )}
    </div>
  );
}

interface RemarkProps extends Within {
  label: string;
  /** The id that its draft goes by. */
  draft: string;
  say(fields: Fields): Promise<unknown>;
  cancelled?(): void;
}

function Remark({ dossier, label, draft, say, cancelled }: RemarkProps) {
  const box = useRef<HTMLTextAreaElement>(null);
  useLayoutEffect(() => void (claimsFocus(draft) && box.current?.focus()), []);
  const discard = () => keepDraft(draft, undefined);
  function cancel() {
    discard();
    cancelled?.();
  }
  // The box may have been closed and opened again meanwhile, and have other words.
  async function submit(fields: Fields) {
    const sent = draftOf(draft);
    await say({ ...fields, token: tokenFor(draft) });
    if (draftOf(draft) === sent) discard();
  }
  return (
    <Form action={label} submit={submit} cancel={cancel}>
      <textarea
        ref={box}
        name="text"
        defaultValue={draftOf(draft)}
        onInput={({ currentTarget }) => keepDraft(draft, currentTarget.value)}
        rows={3}
        required
        dir="auto"
        aria-label={`Your ${label.toLowerCase()}`}
      />
      <MentionChoices
        dossier={dossier}
        typed={draftOf(draft) ?? ""}
        complete={(text) => {
          keepDraft(draft, (box.current!.value = text));
          box.current!.focus();
        }}
      />
    </Form>
  );
}
