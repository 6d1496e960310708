// Typing that could not be saved where it was typed, shown in its sentence as that then read.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { Failure } from "../parts/Form";
import { link, route } from "../route";
import { isReadInPart, isRefused } from "../text/kept";
import { discard, isStuck, type Leftover, leftovers } from "../text/leftovers";
import type { Stranded as Typing } from "../text/stranded";
import type { Within } from "./Shell";

/** Above a document. If the peer has no such document, that is all of its kept typing. */
export function Stranded({ document, isMissing }: { document: string; isMissing: boolean }) {
  const all = leftovers(
    (name, it) => it === document && (isMissing || name.startsWith("stranded/")),
  );
  return (
    <Unsaved all={all}>
      {isMissing
        ? "The document that you typed it in has gone."
        : "The text that you typed it in has changed since, and there it could have read as nobody meant."}
    </Unsaved>
  );
}

/** On the first page, all that is not being saved. */
export function AllUnsaved() {
  return (
    <>
      <ReadInPart />
      <Unsaved all={leftovers(isStuck)} hasLinks>
        Tideline may be stopped, its document may have gone or moved, or you may no longer write
        there.
      </Unsaved>
    </>
  );
}

/** In a dossier, the way to typing for which its list has no document to mark. */
export function UnsavedElsewhere({ dossier }: Within) {
  const isElsewhere = (name: string, document: string) =>
    isStuck(name) && document !== route.value.document && !dossier.document(document);
  return (
    <>
      <ReadInPart />
      {dossier.documents.value && leftovers(isElsewhere).length > 0 && (
        <div class="banner" role="status">
          <p>Some typing is not saved, in a document that is not in this list.</p>
          <a class="button" href="#/">
            Show it
          </a>
        </div>
      )}
    </>
  );
}

function ReadInPart() {
  return isReadInPart.value ? (
    <div class="banner" role="status">
      <p>
        This browser cannot read all that it keeps, which may include unsaved typing. It is still
        trying.
      </p>
    </div>
  ) : null;
}

function Unsaved(props: { all: Leftover[]; hasLinks?: boolean; children: ComponentChildren }) {
  const { all, hasLinks, children: reason } = props;
  const [failure, setFailure] = useState("");
  if (!all.length) return null;
  return (
    <section class="banner stacked stranded" aria-label="Typing that is not saved">
      <p role="alert">
        <strong>This typing is not saved.</strong> {reason}{" "}
        {all.some(({ name }) => isRefused(name))
          ? "This browser cannot keep it: copy what you still want before you close this window."
          : "It is kept in this browser: copy what you still want."}
      </p>
      <Failure message={failure} />
      {all.map((leftover) => {
        const { name, dossier, document, passages } = leftover;
        return (
          <div key={name}>
            {passages.map((typing) => (
              <>
                <blockquote class="excerpt" dir="auto">
                  <Marked {...typing} />
                </blockquote>
                {!typing.changes.length && <p class="soft">You changed the formatting of this.</p>}
              </>
            ))}
            {hasLinks && dossier && (
              <a class="button quiet" href={link({ dossier, page: "write", document })}>
                Go to its document
              </a>
            )}
            <button
              class="quiet"
              onClick={() =>
                discard(leftover).then(
                  () => setFailure(""),
                  ({ message }) => setFailure(message),
                )
              }
            >
              Discard
            </button>
          </div>
        );
      })}
    </section>
  );
}

function Marked({ was, changes }: Typing) {
  const parts = changes.map(({ from, to, insert }, index) => (
    <>
      {was.slice(changes[index - 1]?.to ?? 0, from)}
      {from < to && <del>{was.slice(from, to)}</del>}
      {insert && <ins>{insert}</ins>}
    </>
  ));
  return <>{[...parts, was.slice(changes.at(-1)?.to)]}</>;
}
