// Fetching all that a colleague shares, and the dossiers that they offer later.

import { useState } from "preact/hooks";
import { closeDialog, Done, openDialog } from "../parts/Dialog";
import { Failure, Field, type Fields, Form } from "../parts/Form";
import { useAction, useAnswer, useTicks } from "../parts/hooks";
import { Name } from "../parts/Name";
import { Shareable } from "../parts/Shareable";
import { get, post } from "../peer/client";
import type { DossierOffer, Identity, JoinedAll, OfferAnswer, Source } from "../peer/types";
import { count, nameOf } from "../words";

const REFRESH_MS = 2000;

export function Offers() {
  const [changes, setChanges] = useState(0);
  const { value } = useAnswer(() => get("offers"), [useTicks(REFRESH_MS), changes]);
  const { isBusy, failure, run } = useAction();
  if (!value?.offers.length) return <Awaited sources={value?.sources ?? []} />;
  const answer = (answer: OfferAnswer) => () =>
    run(async () => {
      const { failed } = await post("offers", answer).finally(() => setChanges(changes + 1));
      if (failed.length) throw new Error(`It has not come yet: ${failed[0].cause}.`);
    });
  const titleOf = ({ name }: DossierOffer) => name ?? "Untitled dossier";
  return (
    <section aria-label="Offers" aria-busy={isBusy}>
      <h2>Shared with you</h2>
      <p class="soft">Nothing of these is stored on this computer until you accept.</p>
      <Awaited sources={value.sources} />
      <Failure message={failure} />
      <ul class="rows">
        {value.offers.map((offer) => (
          <li key={offer.dossier}>
            <div>
              <bdi>{titleOf(offer)}</bdi>{" "}
              {offer.has_namesake && <span class="badge warning">One of yours has this name</span>}
              <small>
                From <Name person={offer.from} /> · {count(offer.operations, "edit")}
              </small>
            </div>
            <button
              class="quiet"
              disabled={isBusy}
              aria-label={`Decline ${titleOf(offer)}`}
              onClick={answer({ decline: [offer.dossier] })}
            >
              Decline
            </button>
            <button
              disabled={isBusy}
              aria-label={`Accept ${titleOf(offer)}`}
              onClick={answer({ accept: [offer.dossier] })}
            >
              Accept
            </button>
          </li>
        ))}
      </ul>
      {value.offers.length > 1 && (
        <div class="buttons start">
          <button
            disabled={isBusy}
            onClick={answer({ accept: value.offers.map((it) => it.dossier) })}
          >
            Accept all {value.offers.length}
          </button>
        </div>
      )}
    </section>
  );
}

/** Says from whom dossiers have yet to come, and why. */
export function Awaited({ sources }: { sources: Source[] }) {
  const awaited = sources.filter((it) => it.is_awaited);
  return (
    <>
      {awaited.map(({ person, trouble }) => (
        <p key={person.key} class={trouble ? "note warning" : "note"} role="status">
          Fetching your dossiers from <Name person={person} />
          {trouble ? `. So far, ${trouble}. Tideline goes on trying.` : "…"}{" "}
          {trouble && (
            <button
              aria-label={`Stop asking ${nameOf(person)}`}
              onClick={() => post("offers", { forget: [person.key] })}
            >
              Stop asking
            </button>
          )}
        </p>
      ))}
    </>
  );
}

export function AddressField({ label }: { label: string }) {
  return (
    <Field
      label={label}
      hint="It is on that Tideline’s first page, under “Your address”. It must be running."
    >
      <textarea name="peer" required rows={2} spellcheck={false} />
    </Field>
  );
}

export function offerJoiningAll() {
  openDialog("Fetch all that a colleague shares with you", <JoinAll />);
}

function JoinAll() {
  const [outcome, setOutcome] = useState<JoinedAll>();
  const submit = ({ peer }: Fields) => post("join-all", { peer }).then(setOutcome);
  return outcome ? (
    <>
      <p role="status">You have {count(outcome.joined.length, "dossier")} from them.</p>
      {outcome.failed.map(({ dossier, name, cause }) => (
        <p key={dossier} class="note warning">
          <bdi>{name ?? "An untitled dossier"}</bdi> has not come: {cause}.
        </p>
      ))}
      <p class="soft">Whatever they share with you later is offered on your first page.</p>
      <Done />
    </>
  ) : (
    <Form action="Fetch" submit={submit} cancel={closeDialog}>
      <AddressField label="Their address" />
    </Form>
  );
}

export function OwnAddress({ me }: { me: Identity }) {
  const [isShown, setShown] = useState(false);
  return (
    <section>
      <h2>Your address</h2>
      <p class="soft">
        With this, a colleague fetches every dossier that the two of you share. It lets nobody into
        any, but whoever has it can use your hubs.
      </p>
      <details onToggle={(event) => setShown(event.currentTarget.open)}>
        <summary>Show it</summary>
        {isShown && <Shareable what="address" text={me.peer!} />}
      </details>
    </section>
  );
}
