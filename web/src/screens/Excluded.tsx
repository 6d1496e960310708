// Work that does not count: in its context, with the reason, and one step from being restored or dismissed.

import { useState } from "preact/hooks";
import { Abridged } from "../parts/Abridged";
import { Failure } from "../parts/Form";
import { useAction, useAnswer } from "../parts/hooks";
import { Name } from "../parts/Name";
import { withStriking } from "../parts/striking";
import type { ExcludedExhibit, Ground, Passage } from "../peer/types";
import { count, fromWholeWord, toWholeWord } from "../words";
import type { Within } from "./Shell";
import { StrandedWork } from "./StrandedWork";

const SHOWN_AT_FIRST = 50;

type Act = (route: "restore" | "dismiss", ops: string[], stranded?: boolean) => void;

export function Excluded({ dossier }: Within) {
  const [restorations, setRestorations] = useState(0);
  const [shown, setShown] = useState(SHOWN_AT_FIRST);
  const [{ by, skip }, setPage] = useState<{ by?: string; skip: number }>({ skip: 0 });
  const survey = useAnswer(
    () => dossier.get("excluded", { by, skip }),
    [dossier.status.value?.excluded, dossier.excludedPassages.value, restorations, by, skip],
  );
  const {
    passages = [],
    exhibits = [],
    others = [],
    more = 0,
    left_out = [],
    unlisted = 0,
    stranded = [],
    stranded_waiting = 0,
  } = survey.value ?? {};
  const waiting = passages.filter(({ is_dismissed }) => !is_dismissed);
  const dismissed = passages.filter(({ is_dismissed }) => is_dismissed);
  const { isBusy, failure, run } = useAction();
  const act: Act = (route, ops, stranded) =>
    run(async () => {
      await dossier.post(route, { ops, by, stranded });
      if (route === "restore") setRestorations(restorations + 1);
      await dossier.readReview();
    });
  const cards = (passages: Passage[]) =>
    passages
      .slice(0, shown)
      .map((passage) => (
        <Card key={passage.op + passage.at} {...{ dossier, passage, act, isBusy }} />
      ));
  return (
    <div class="page">
      <h1>Excluded work</h1>
      <p class="soft">
        When someone is removed, the work of theirs that the remover had not seen stops counting. It
        is never destroyed. Restoring a passage puts it back under your own name. Dismissing it only
        puts it aside, on this computer.
      </p>
      <Failure message={survey.failure ?? failure} />
      {survey.value?.caveat && <p class="note warning">{survey.value.caveat}</p>}
      <p role="status" class="settled-note">
        {restorations > 0 && `Restored ${count(restorations, "passage")}.`}
      </p>
      {survey.value?.waiting === 0 && (
        <p>
          {survey.value.operations ? "Nothing is waiting for you." : "Nothing has been excluded."}
        </p>
      )}
      {cards(waiting)}
      {waiting.length > 1 && (
        <div class="buttons start">
          <button disabled={isBusy} onClick={() => act("dismiss", [])}>
            Dismiss all {count(survey.value?.waiting ?? 0, "passage")}
          </button>
        </div>
      )}
      {dismissed.length > 0 && (
        <details>
          <summary>{count(dismissed.length, "passage")} dismissed</summary>
          {cards(dismissed)}
        </details>
      )}
      {exhibits.slice(0, shown).map((exhibit) => (
        <ExhibitCard key={exhibit.op} {...{ dossier, exhibit, act, isBusy }} />
      ))}
      {stranded.length > 0 && (
        <StrandedWork
          passages={stranded.slice(0, shown)}
          isWaiting={stranded_waiting > 0}
          mayRestore={dossier.canEdit.value}
          isBusy={isBusy}
          act={(route) => act(route, [], true)}
        />
      )}
      {others.length > 0 && <h2>Other things that do not count</h2>}
      {others.slice(0, shown).map(({ author, summary, text, grounds }) => (
        <article class="card">
          <p>
            <Name person={author} withKey />{" "}
            {text ? (
              <>
                commented “
                <bdi>
                  <Abridged text={text} />
                </bdi>
                ”
              </>
            ) : (
              summary
            )}
          </p>
          <Grounds grounds={grounds} />
        </article>
      ))}
      {[passages, exhibits, others, left_out, stranded].some(({ length }) => length > shown) && (
        <button onClick={() => setShown(shown * 3)}>Show more</button>
      )}
      {unlisted > 0 && (
        <p class="note">
          Not listed: {count(unlisted, "more excluded thing")}. “tideline log” has them all.
        </p>
      )}
      {more > 0 && passages.length <= shown && (
        <button onClick={() => setPage({ by, skip: skip + passages.length })}>
          Go on to the other {count(more, "passage")}
        </button>
      )}
      {left_out.slice(0, shown).map((person) => (
        <p>
          The passages of <Name person={person} withKey /> are too long to list here.{" "}
          <button onClick={() => setPage({ by: person.key, skip: 0 })}>Read them</button>
        </p>
      ))}
      {(by || skip > 0) && <button onClick={() => setPage({ skip: 0 })}>Back to the start</button>}
    </div>
  );
}

interface CardProps extends Within {
  passage: Passage;
  act: Act;
  isBusy: boolean;
}

function Card({ dossier, passage, act, isBusy }: CardProps) {
  const { op, author, document, at, before, deleted, text, formatted, after, grounds } = passage;
  const { id, length = 0 } =
    dossier.documents.value?.find((it) => it.id === passage.document_id) ?? {};
  const isCutShort = at + [...(deleted + (formatted?.text ?? "") + after)].length < length;
  const start = [...before].length < at ? fromWholeWord(before) : before;
  const changed = !text ? "deleted this from" : deleted ? "replaced this in" : "wrote this in";
  const verb = formatted ? `${formatted.change} in` : changed;
  return (
    <article class="card">
      <p>
        <Name person={author} withKey /> {verb} <bdi>{document}</bdi>
      </p>
      <blockquote class="excerpt" dir="auto">
        {withStriking(start, passage.struck_before, [...before].length - [...start].length)}
        {deleted && <del>{withStriking(deleted, passage.struck_deleted)}</del>}
        {text && <mark>{withStriking(text, passage.struck)}</mark>}
        {formatted && <mark>{withStriking(formatted.text, passage.struck_deleted)}</mark>}
        {withStriking(isCutShort ? toWholeWord(after) : after, passage.struck_after)}
      </blockquote>
      <Grounds grounds={grounds} />
      <div class="buttons start">
        {dossier.canEdit.value && (
          <button disabled={isBusy} onClick={() => act("restore", [op])}>
            {text || formatted ? "Restore" : "Delete it again"}
          </button>
        )}
        {!passage.is_dismissed && (
          <button class="quiet" disabled={isBusy} onClick={() => act("dismiss", [op])}>
            Dismiss
          </button>
        )}
        {id && (
          <a class="button quiet" href={dossier.link("write", { document: id, at })}>
            Show the place
          </a>
        )}
      </div>
    </article>
  );
}

function ExhibitCard(props: Omit<CardProps, "passage"> & { exhibit: ExcludedExhibit }) {
  const { dossier, exhibit, act, isBusy } = props;
  return (
    <article class="card">
      <p>
        <Name person={exhibit.author} withKey /> attached the exhibit <bdi>{exhibit.name}</bdi>
      </p>
      <Grounds grounds={exhibit.grounds} />
      <div class="buttons start">
        {dossier.canEdit.value && (
          <button disabled={isBusy} onClick={() => act("restore", [exhibit.op])}>
            Restore
          </button>
        )}
        {!exhibit.is_dismissed && (
          <button class="quiet" disabled={isBusy} onClick={() => act("dismiss", [exhibit.op])}>
            Dismiss
          </button>
        )}
      </div>
    </article>
  );
}

function Grounds({ grounds }: { grounds: Ground[] }) {
  return (
    <p class="soft">
      <small>Why: {grounds.map(({ sentence }) => sentence).join(" ")}</small>
    </p>
  );
}
