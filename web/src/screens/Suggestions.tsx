// Suggested changes: the card of one, and going through or answering all of a document's.

import { referenceAt } from "../format/references";
import { isItem, parseStyle } from "../format/styles";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Abridged } from "../parts/Abridged";
import { Failure, Form } from "../parts/Form";
import { useAction } from "../parts/hooks";
import { Menu } from "../parts/Menu";
import { Signature } from "../parts/Name";
import type { Suggestion } from "../peer/types";
import { toPoints } from "../text/units";
import { claimedTime, count, listOf, shorten, tint } from "../words";
import type { AtDesk } from "./Desk";

const QUOTED_CHARS = 120;

export function SuggestionCard({
  dossier,
  editor,
  suggestion,
}: AtDesk & { suggestion: Suggestion }) {
  const { id, op, author, claimed_author, claimed_at_s, is_outdated } = suggestion;
  const { failure, isBusy, run } = useAction();
  const answer = (accept: boolean) => () =>
    run(() => dossier.post("answers", { suggestions: [op], accept }));
  const isOwn = author.key === dossier.me && !claimed_author;
  const isCurrent = editor.suggester!.current.value === id;
  return (
    <article class={`thread suggestion ${tint(author.key)} ${isCurrent ? "current" : ""}`}>
      <header title={claimedTime(claimed_at_s)}>
        <Signature signer={author} claimed={claimed_author} />
        {dossier.canEdit.value && (
          <span class="answers">
            {!is_outdated && (
              <button class="quiet" disabled={isBusy} onClick={answer(true)}>
                Accept
              </button>
            )}
            <button class="quiet" disabled={isBusy} onClick={answer(false)}>
              {isOwn ? "Withdraw" : "Reject"}
            </button>
          </span>
        )}
      </header>
      <button
        class="proposed"
        title="Show in the document"
        onClick={() => editor.revealSuggestion(id)}
      >
        <Proposed suggestion={suggestion} most={QUOTED_CHARS} />
      </button>
      {is_outdated && (
        <p class="soft">The text has changed since this was suggested, so it cannot be accepted.</p>
      )}
      <Failure message={failure} />
    </article>
  );
}

/** What a suggestion would do, with whatever formatting would come with it. */
export function Proposed({ suggestion, most }: { suggestion: Suggestion; most?: number }) {
  const { was, insert } = suggestion;
  const quote = (text: string) => {
    const words = text.trim() ? text.replaceAll("\n", "¶") : text.includes("\n") ? "¶" : "␣";
    return most ? shorten(words, most) : <Abridged text={words} />;
  };
  const looks = looksOf(suggestion);
  if (was === insert)
    return (
      <>
        Format <bdi>“{quote(was)}”</bdi>: {looks}
      </>
    );
  return (
    <>
      {!was ? "Add " : insert ? "Replace " : "Delete "}
      {was && <del dir="auto">{quote(was)}</del>}
      {was && insert && " with "}
      {insert && <ins dir="auto">{quote(insert)}</ins>}
      {looks && <small> ({looks})</small>}
    </>
  );
}

function looksOf({ formats, was, insert }: Suggestion): string {
  const words = formats?.spans.flatMap(({ attribute, value: index }) => {
    const value = formats.values[index];
    const name =
      { strike: "struck out", note: "a footnote", anchor: "the target of a reference" }[
        attribute as string
      ] ?? attribute;
    if (!value) return was !== insert ? [] : name === "paragraph" ? "normal text" : `not ${name}`;
    if (attribute === "link" && referenceAt(value)) return "a reference to a clause";
    if (attribute === "link") return `a link to ${shorten(value, 60)}`;
    if (attribute !== "paragraph") return name;
    const [kind, style] = [value.replace(/(?<!heading) .*/s, ""), parseStyle(value)];
    return isItem(style) && style.depth ? `${kind} at level ${style.depth + 1}` : kind;
  });
  return listOf([...new Set(words)].slice(0, 8));
}

/** How many suggestions wait, with the ways to each and to answering them all. */
export function SuggestionsBar({ dossier, editor }: AtDesk) {
  const { failure, run } = useAction();
  const suggester = editor.suggester!;
  const list = async () => (await dossier.get("suggestions", { document: editor.document })).listed;
  const step = (by: number) => () =>
    run(async () => {
      const [all, { doc, selection }] = [await list(), editor.state!];
      const here = toPoints(doc, selection.main.head);
      const current = all.findIndex(({ id }) => id === suggester.current.peek());
      const following = all.filter(({ at }) => at < here).length;
      const next = all.at((current < 0 ? following + Math.min(0, by) : current + by) % all.length);
      if (!next) return;
      editor.reveal(next.at + next.delete, 0);
      editor.revealSuggestion(next.id);
    });
  const answerAll = (accept: boolean) => () =>
    run(async () => {
      // Only those that are counted in the question are answered, whatever arrives while it is read.
      const [all, verb] = [await list(), accept ? "Accept" : "Reject"];
      const submit = async () => {
        const suggestions = all.map(({ op }) => op);
        const { passed_over } = await dossier.post("answers", { suggestions, accept });
        if (passed_over)
          dossier.notices.message.value = `Passed over: ${count(passed_over, "suggestion")} whose text or wording had changed, or that someone had answered.`;
        closeDialog();
      };
      openDialog(
        `${verb} ${count(all.length, "suggestion")}?`,
        <Form action={`${verb} all`} submit={submit} cancel={closeDialog}>
          <p>
            {accept
              ? "They become part of the text, as your own edits. History can restore it as it is now."
              : "The text stays as it is, and they are gone for everyone."}
          </p>
        </Form>,
      );
    });
  return (
    <div class="suggestions-bar">
      <strong>{count(suggester.total.value, "suggestion")}</strong>
      <button class="quiet" aria-label="Previous suggestion" onClick={step(-1)}>
        ↑
      </button>
      <button class="quiet" aria-label="Next suggestion" onClick={step(1)}>
        ↓
      </button>
      {dossier.canEdit.value && (
        <Menu
          label="All"
          description="Answer all"
          choices={[
            ["Accept all…", answerAll(true)],
            ["Reject all…", answerAll(false)],
          ]}
        />
      )}
      <Failure message={failure} />
    </div>
  );
}
