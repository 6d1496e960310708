// Sentences that read as nobody wrote them, and one step to choose how each should read.

import { useEffect, useState } from "preact/hooks";
import { Failure } from "../parts/Form";
import { useAction, useAnswer } from "../parts/hooks";
import type { Dossier } from "../peer/dossier";
import type { Choose, Collision, Collisions as Listing, Elsewhere, Person } from "../peer/types";
import { contrast } from "../text/contrast";
import { count, listOf, nameOf } from "../words";
import { OwnWording } from "./OwnWording";
import type { Within } from "./Shell";

/** Of a very long stretch of a wording, so much is shown at each end. */
const END_UNITS = 1500;
/** Keystrokes that cross leave a collision for a moment, and the next keystroke ends it. */
const STEADY_MS = 2500;
const NONE: Listing = { total: 0, listed: [] };

/** All that these screens need of an editor. Positions count code points of the plain text. */
export interface Surface {
  reveal(at: number, length: number): void;
  /** Makes a choice the next thing that Undo takes back. */
  recordChoice(takeBack: () => void): void;
}

interface Props extends Within {
  surface: Surface;
}

/** A document's collisions. While colleagues are in it, the first is held back until it is steady. */
export function useCollisions(dossier: Dossier, document: string, hasCompany: boolean): Listing {
  const everywhere = dossier.collisions.value;
  const { value = NONE } = useAnswer(
    async () => (everywhere.length ? dossier.collisionsIn(document) : NONE),
    [everywhere],
  );
  const [isSteady, setIsSteady] = useState(false);
  const first = value.listed[0]?.id;
  useEffect(() => {
    if (!first || !hasCompany) return setIsSteady(!!first);
    const timer = setTimeout(() => setIsSteady(true), STEADY_MS);
    return () => clearTimeout(timer);
  }, [first, hasCompany]);
  return isSteady ? value : NONE;
}

/** It opens by itself, and never takes the focus: the user may be in the middle of a word. */
export function Collisions({ total, listed, ...props }: Props & Listing) {
  return (
    <aside class="comments collisions" aria-label="Collisions">
      <h2 aria-live="polite">{count(total, "sentence")} that nobody wrote</h2>
      <p class="soft">Each stays marked, for everyone, until someone chooses how it should read.</p>
      {listed.map((collision) => (
        <Card key={collision.id} {...props} collision={collision} />
      ))}
      {total > listed.length && <p class="soft">The rest appear as these are settled.</p>}
    </aside>
  );
}

function Card({ dossier, surface, collision }: Props & { collision: Collision }) {
  const { id, document, at, text, wordings, misplacement } = collision;
  const { isBusy, failure, run } = useAction();
  const [isWriting, setIsWriting] = useState(false);
  const choose = (how: Pick<Choose, "wording" | "text">) =>
    misplacement
      ? dossier
          .post("choose", { collision: id, document, ...how })
          .finally(() => dossier.readReview())
      : settle({ dossier, surface }, { collision: id, document, ...how });
  const shown = (words: string) => (misplacement ? words.replaceAll("\t", " │ ") : words);
  const names = (authors: Person[]) =>
    listOf(authors.map((person) => (person.key === dossier.me ? "you" : nameOf(person))));
  const texts = wordings.map(({ text }) => shown(text));
  const rivalsAt = (nth: number) => wordings.map(({ elsewhere }) => elsewhere![nth].text);
  const canEdit = dossier.canEdit.value;
  return (
    <article class="thread collision">
      <small>{causeOf(collision)} It now reads</small>
      <button
        class="quote"
        dir="auto"
        title="Show in the document"
        onClick={() => surface.reveal(at, 0)}
      >
        <Words text={shown(text)} struck={collision.struck} others={texts} />
      </button>
      <Passages
        passages={collision.elsewhere}
        document={document}
        rivals={rivalsAt}
        surface={surface}
      />
      {wordings.map(({ authors, text: wording, struck, elsewhere }, index) => (
        <div
          class="wording"
          role="group"
          aria-label={authors.length ? `As ${names(authors)} had it` : "It could read"}
        >
          <small>
            {!authors.length ? (
              "It could read"
            ) : (
              <>
                As <bdi>{names(authors)}</bdi> had it
              </>
            )}
          </small>
          <p class="words" dir="auto">
            <Words
              text={shown(wording)}
              struck={struck}
              others={texts.length > 1 ? texts : [shown(text)]}
            />
          </p>
          <Passages
            passages={elsewhere}
            document={document}
            rivals={(nth) => [collision.elsewhere![nth].text]}
          />
          {canEdit && (
            <button disabled={isBusy} onClick={() => run(() => choose({ wording: index }))}>
              Use this
            </button>
          )}
        </div>
      ))}
      <Failure message={failure} />
      {canEdit && isWriting && (
        <OwnWording
          collision={collision}
          use={(text) => choose({ text })}
          close={() => setIsWriting(false)}
        />
      )}
      {canEdit && !isWriting && (
        <div class="buttons start">
          <button class="quiet" disabled={isBusy} onClick={() => run(() => choose({}))}>
            Keep it as it reads
          </button>
          {!misplacement && (
            <button class="quiet" onClick={() => setIsWriting(true)}>
              Edit…
            </button>
          )}
        </div>
      )}
    </article>
  );
}

interface PassagesProps {
  passages?: Elsewhere[];
  document: string;
  /** The texts to contrast the nth passage with. */
  rivals(nth: number): string[];
  /** If there is one, a passage in this document leads to its place. */
  surface?: Surface;
}

/** The other places that one choice settles: as they read, or as one wording has them. */
function Passages({ passages = [], document, rivals, surface }: PassagesProps) {
  return passages.map((it, nth) => {
    const isHere = it.document === document;
    const words = <Words text={it.text} struck={it.struck} others={rivals(nth)} />;
    return (
      <>
        <small>
          {isHere ? (
            "and in another place"
          ) : (
            <>
              and in <bdi>{it.document_name}</bdi>
            </>
          )}
        </small>
        {surface && isHere ? (
          <button
            class="quote elsewhere"
            dir="auto"
            title="Show in the document"
            onClick={() => surface.reveal(it.at, 0)}
          >
            {words}
          </button>
        ) : (
          <p class="words elsewhere" dir="auto">
            {words}
          </p>
        )}
      </>
    );
  });
}

function causeOf({ follows_exclusion, follows_move, misplacement, elsewhere }: Collision): string {
  if (misplacement === "ragged_row")
    return "This row has more or fewer cells than its table, so a figure may be under the wrong heading.";
  if (misplacement === "shifted_row")
    return "This row was made or filled in while its table had other columns or another first row, so a figure may be under the wrong heading.";
  if (misplacement === "repeated_text")
    return "The same text was added or moved on two computers, so it is there twice.";
  if (misplacement === "repeated_document")
    return "The same document was made on two computers. Using a wording below keeps the other copy with that wording, and deletes this one.";
  if (misplacement === "rival_formats")
    return "It was formatted differently on several computers at once, or formatted on one while it was written or moved on another. The first below is what shows.";
  if (misplacement === "blank_line")
    return "A blank line may be missing here, or left over. Lines were added or deleted beside an edit that is now excluded, or on two computers at once.";
  if (misplacement === "orphaned_text")
    return "Words were added to a paragraph or a footnote while someone deleted it, and have landed in this one.";
  if (misplacement === "opposite_answers")
    return "A suggestion was accepted on one computer and rejected on another. The text has it for now.";
  if (misplacement === "imported_formats")
    return "It was changed in a file, which shows no striking, footnotes or comments. Check that those are on the right words.";
  if (misplacement)
    return "Words that were typed elsewhere have landed at the end of a new footnote or row.";
  if (follows_exclusion && follows_move)
    return "It was changed in one place, and an exclusion or a move has since left it in another.";
  if (follows_exclusion) return "An edit to it was excluded.";
  if (follows_move && elsewhere)
    return "It was moved on one computer while it was changed or moved on another.";
  if (follows_move) return "It was moved here while someone changed it where it was.";
  return "It was changed on several computers at once.";
}

/** The choice enters the history at once, so that an Undo which overtakes the answer still finds it. */
function settle({ dossier, surface }: Props, request: Choose): Promise<unknown> {
  const choosing = dossier.post("choose", request);
  surface.recordChoice(async () => {
    const signed = await choosing.catch(() => null);
    if (!signed) return;
    await dossier.post("unchoose", { choice: signed.op }).then(
      () => dossier.readReview(),
      ({ message }) => (dossier.notices.message.value = message),
    );
  });
  return choosing.finally(() => dossier.readReview());
}

function Words({
  text,
  struck = [],
  others,
}: Pick<Collision, "text" | "struck"> & { others: string[] }) {
  if (!text.trim()) return <mark class="nothing">deleted</mark>;
  let done = 0;
  return contrast(text, others).map((part) => {
    const letters = [...part.text];
    const edges = [0, ...struck.flat().map((it) => Math.max(0, it - done))];
    done += letters.length;
    const pieces = edges.map((edge, nth) => {
      const words = abridge(letters.slice(edge, edges[nth + 1]).join(""));
      return words && nth % 2 ? <s>{words}</s> : words;
    });
    return part.differs ? <mark>{pieces}</mark> : pieces;
  });
}

function abridge(text: string): string {
  if (text.length <= 3 * END_UNITS) return text;
  const [start, end] = [text.slice(0, END_UNITS), text.slice(-END_UNITS)];
  const left = count(text.length - 2 * END_UNITS, "more character");
  return `${start}\n[… about ${left} …]\n${end}`.toWellFormed();
}
