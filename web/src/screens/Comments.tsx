import { useEffect, useRef, useState } from "preact/hooks";
import { Failure, type Fields, Form } from "../parts/Form";
import { useAction } from "../parts/hooks";
import { Name } from "../parts/Name";
import type { Thread } from "../peer/types";
import { claimedTime, shorten } from "../words";
import type { AtDesk } from "./Desk";

export function Comments({ dossier, editor, document }: AtDesk & { document: string }) {
  const threads = dossier.threads.value
    .filter((thread) => thread.document === document)
    .sort((one, other) => one.at - other.at);
  const cards = (resolved: boolean) =>
    threads
      .filter((thread) => thread.resolved === resolved)
      .map((thread) => <Card key={thread.id} dossier={dossier} editor={editor} thread={thread} />);
  const [open, resolved, subject] = [cards(false), cards(true), editor.subject.value];
  return (
    <aside class="comments" aria-label="Comments">
      {subject ? (
        <div class="thread current">
          <blockquote dir="auto">{shorten(subject, 120)}</blockquote>
          <Remark
            label="Comment"
            say={({ text }) => editor.comment(text)}
            cancel={() => editor.endComment()}
          />
        </div>
      ) : (
        dossier.canEdit.value && (
          <button title="Ctrl+Alt+M" onClick={() => editor.beginComment()}>
            Comment on the selection
          </button>
        )
      )}
      {subject === "" && <Failure message="First select some text in the document." />}
      {open}
      {!open.length && !subject && <p class="soft">No open comments.</p>}
      {resolved.length > 0 && (
        <details>
          <summary>{resolved.length} resolved</summary>
          {resolved}
        </details>
      )}
    </aside>
  );
}

function Card({ dossier, editor, thread }: AtDesk & { thread: Thread }) {
  const [isReplying, setReplying] = useState(false);
  const { failure, run } = useAction();
  const reply = ({ text }: Fields) =>
    dossier.ask("comments", { reply: { thread: thread.id, text } }).then(() => setReplying(false));
  const toggle = () =>
    dossier.ask("comments", { resolve: { thread: thread.id, resolved: !thread.resolved } });
  return (
    <article class={`thread ${editor.thread.value === thread.id ? "current" : ""}`}>
      <button
        class="quote"
        dir="auto"
        title="Show in the document"
        onClick={() => editor.revealThread(thread.id, thread.at)}
      >
        {shorten(thread.quote, 120) || "(The text is gone.)"}
      </button>
      {thread.remarks.map(({ author, text, claimed_at_s }) => (
        <div class="remark">
          <Name person={author} /> <small>{claimedTime(claimed_at_s)}</small>
          <p dir="auto">{text}</p>
        </div>
      ))}
      <Failure message={failure} />
      {isReplying ? (
        <Remark label="Reply" say={reply} cancel={() => setReplying(false)} />
      ) : (
        dossier.canEdit.value && (
          <div class="buttons start">
            <button class="quiet" onClick={() => setReplying(true)}>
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

function Remark({
  label,
  say,
  cancel,
}: {
  label: string;
  say(fields: Fields): Promise<unknown>;
  cancel(): void;
}) {
  const box = useRef<HTMLTextAreaElement>(null);
  useEffect(() => box.current?.focus(), []);
  return (
    <Form action={label} submit={say} cancel={cancel}>
      <textarea
        ref={box}
        name="text"
        rows={3}
        required
        dir="auto"
        aria-label={`Your ${label.toLowerCase()}`}
      />
    </Form>
  );
}
