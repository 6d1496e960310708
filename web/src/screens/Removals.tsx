// Removing, confirming and contesting: "A person's act" in docs/RULE.md.

import { useState } from "preact/hooks";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Failure, Form } from "../parts/Form";
import { useAnswer, useTicks } from "../parts/hooks";
import { withoutKeys } from "../parts/Name";
import { get, post } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import type { Person } from "../peer/types";
import { whatIsLeft, whatItDoes } from "../trustees/forecast";
import { Voice } from "../trustees/sentences";
import { count, listOf, nameOf } from "../words";
import { Act } from "./Act";
import { Particulars, Warnings } from "./Consequences";
import { Moments } from "./Moments";
import type { Within } from "./Shell";
import { ArrivedSince, UnseenWork } from "./UnseenWork";

const ARRIVALS_PAUSE_MS = 1000;

/** `who` is a card, if all of the person's keys are meant. */
export function remove(dossier: Dossier, person: Person, who = person.key) {
  openDialog(
    `Remove ${nameOf(person)}`,
    <Act dossier={dossier} act={{ revoke: { who } }} action="Remove" />,
  );
}

export function contest(dossier: Dossier) {
  openDialog(
    dossier.isRemoved.value || dossier.isRemovalExpected.value
      ? "Contest your removal"
      : "Contest your demotion",
    <Act dossier={dossier} act="contest" action="Contest" />,
  );
}

export function RemoveSince({
  dossier,
  person,
  who = person.key,
}: Within & { person: Person; who?: string }) {
  const [since, setSince] = useState<string | null>();
  const act = since === undefined ? undefined : { revoke: { who, since } };
  return (
    <Act dossier={dossier} act={act} action="Remove">
      <Moments
        dossier={dossier}
        person={person}
        since={since}
        choose={setSince}
        none="From now on: keep all of their work"
      />
      {!act && <p class="note">Choose a moment.</p>}
    </Act>
  );
}

export function RemoveEverywhere({
  dossier,
  person,
  who = person.key,
}: Within & { person: Person; who?: string }) {
  const voice = new Voice(dossier);
  const [attempts, setAttempts] = useState(0);
  const { value, failure, isStale } = useAnswer(
    () => post("preview-dismissal", { who }),
    [attempts],
  );
  const act = { revoke: { who: value?.who ?? who } };
  const possible = value?.dossiers.filter(({ consequences }) => consequences) ?? [];
  const lookAgain = () => setAttempts(attempts + 1);
  // The list of dossiers is cheap to ask for often, and says in which of them work has arrived.
  const present = useAnswer(() => get("dossiers"), [useTicks(ARRIVALS_PAUSE_MS)]).value;
  const operationsIn = (id: string) => present?.find((it) => it.id === id)?.operations ?? 0;
  /** One dossier that refuses must not leave the person in all the others. */
  async function removeAll() {
    const [done, news, failures]: string[][] = [[], [], []];
    for (const { dossier: summary, consequences } of possible) {
      const consent = { act, shown: consequences!.outline };
      await post("dossiers/{dossier}/sign", consent, { dossier: summary.id }).then(
        ({ meanwhile, removal }) => {
          if (removal === "final") done.push(`“${summary.name}”`);
          else
            news.push(
              `In “${summary.name}” the removal is not final. ${whatIsLeft(voice, act, consequences!)}`,
            );
          if (meanwhile) news.push(`In “${summary.name}”:`, ...meanwhile);
        },
        ({ message }) => failures.push(`They are still in “${summary.name}”. ${message}`),
      );
    }
    for (const { dossier, problem } of value?.dossiers ?? [])
      if (problem) news.push(`They may still be in “${dossier.name}”: ${problem.cause}.`);
    if (done.length) news.unshift(`${nameOf(person)} is out of ${listOf(done)}.`);
    if (news.length) dossier.notices.message.value = withoutKeys(news.join(" "));
    if (!failures.length) return closeDialog();
    lookAgain();
    throw new Error(withoutKeys(failures.join(" ")));
  }
  return (
    <Form
      action={`Remove from ${count(possible.length, "dossier")}`}
      isGrave
      isDisabled={isStale || !possible.length}
      submit={removeAll}
      cancel={closeDialog}
    >
      <p class="soft">This reaches only the dossiers on this computer in which you are an admin.</p>
      <Failure message={failure} />
      {value?.dossiers.map(({ dossier, peers, consequences, problem }) => (
        <>
          <h3>
            <bdi>{dossier.name}</bdi>
          </h3>
          {consequences ? (
            <>
              <p>
                {whatItDoes(voice, act, consequences)} {whatIsLeft(voice, act, consequences)}
              </p>
              <Warnings voice={voice} foreseen={consequences} />
              <UnseenWork peers={peers} />
              {operationsIn(dossier.id) > dossier.operations && (
                <ArrivedSince lookAgain={lookAgain} />
              )}
              <Particulars voice={voice} foreseen={consequences} />
            </>
          ) : (
            <p class="note warning">They will stay: {problem?.cause}.</p>
          )}
        </>
      ))}
    </Form>
  );
}
