// The form in which any change of permissions is previewed and then signed.

import type { ComponentChildren } from "preact";
import { useMemo, useState } from "preact/hooks";
import { closeDialog, openDialog } from "../parts/Dialog";
import { HowToCompare, Identity } from "../parts/Fingerprint";
import { Failure, Form } from "../parts/Form";
import { Gist } from "../parts/Gist";
import { useAnswer } from "../parts/hooks";
import { withoutKeys } from "../parts/Name";
import { post } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import type { Consequences as Foreseen, IdentityCheck, Intention } from "../peer/types";
import { whatIsLeft, whatIsSo, whatItDoes } from "../trustees/forecast";
import { Voice } from "../trustees/sentences";
import { Particulars, Warnings } from "./Consequences";
import { UnorderedActs, useSides, VoteDoubt } from "./Doubts";
import { DropChoices, useDrops } from "./Drops";
import type { Within } from "./Shell";
import { Ticks, useTicked } from "./Ticks";
import { ArrivedSince, UnseenWork } from "./UnseenWork";

interface ActProps extends Within {
  /** There is none until the form has been filled in. */
  act?: Intention;
  action: string;
  /** Whether to offer to drop earlier decisions of the trustees, besides any that must be named. */
  offersDrops?: boolean;
  signed?(): void;
  children?: ComponentChildren;
}

/** Work that has not arrived is about to be excluded, so whoever is at hand is asked for theirs. */
export function refresh(dossier: string): Promise<unknown> {
  return post("dossiers/{dossier}/refresh", undefined, { dossier });
}

type Risks = { show_to?: string; readmit?: string; despite_restore?: boolean };

/** Signs the very operations of the preview with this outline, and tells what happened meanwhile. */
async function sign(dossier: Dossier, act: Intention, shown: string, risks?: Risks) {
  const { meanwhile } = await dossier.post("sign", { act, shown }, risks);
  if (meanwhile) dossier.notices.message.value = withoutKeys(meanwhile.join(" "));
}

const TITLES: Record<string, string> = {
  Vote: "Vote as a trustee",
  Confirm: "Confirm the removal",
  Repair: "Repair a change of trustees",
};

/** Opens the dialog for a step that the peer has offered. */
export function takeStep(dossier: Dossier, act: Intention, label: string) {
  openDialog(TITLES[label] ?? label, <Act dossier={dossier} act={act} action={label} />);
}

/**
 * The peer signs nothing but what it showed. The preview holds still while it is read, or else a
 * removal would come to keep whatever its subject signed in that time.
 */
export function Act(props: ActProps) {
  const { dossier, action, offersDrops = false, signed = closeDialog, children } = props;
  const { operations, peers } = dossier.status.value!;
  const [attempts, setAttempts] = useState(0);
  const [voice, drops] = [new Voice(dossier), useDrops()];
  const act = props.act && drops.named(props.act);
  const [shownTo, kept, readmitted] = [useTicked(), useTicked(), useTicked()];
  const [sides, [isDoubtAccepted, setDoubtAccepted]] = [useSides(), useState(false)];
  const chosen = JSON.stringify([act, kept.keys, sides.chosen]);
  const is = (kind: "grant" | "propose") => typeof act === "object" && kind in act;
  const refreshing = useMemo(
    () => (is("grant") || act === "contest" ? undefined : refresh(dossier.id)),
    [],
  );
  const preview = useAnswer(async () => {
    await refreshing;
    // A vote that should wait is previewed all the same, so that the way on can be offered.
    const choices = { keep: kept.list, despite_restore: true, ...sides.query };
    const foreseen = act && (await dossier.post("preview", act, choices));
    return { chosen, foreseen, operations: dossier.status.value!.operations };
  }, [chosen, attempts]);
  const foreseen = preview.value?.foreseen;
  const isUndecided =
    foreseen?.droppable.some(({ must_name }) => must_name) ||
    foreseen?.unordered?.some(({ is_named }) => !is_named) ||
    (!!foreseen?.vote_doubt && !isDoubtAccepted) ||
    foreseen?.shown_to.some(({ key }) => !shownTo.keys.includes(key)) ||
    foreseen?.readmitted.some(({ key }) => !readmitted.keys.includes(key));
  const toCheck = foreseen?.subjects.filter((subject) => needsChecking(subject, foreseen)) ?? [];
  return (
    <Form
      action={action}
      isGrave={!!foreseen?.revoked.length}
      isDisabled={!foreseen || preview.value?.chosen !== chosen || isUndecided}
      submit={() =>
        sign(dossier, act!, foreseen!.outline, {
          show_to: shownTo.list,
          readmit: readmitted.list,
          despite_restore: isDoubtAccepted || undefined,
        })
          .then(signed)
          .finally(() => setAttempts(attempts + 1))
      }
      cancel={closeDialog}
    >
      <p class="soft">
        In “<bdi>{dossier.status.value?.name}</bdi>”
      </p>
      {children}
      {act && (
        <Gist
          now={whatIsSo(voice, act, foreseen)}
          ahead={foreseen && whatItDoes(voice, act, foreseen)}
          after={foreseen && whatIsLeft(voice, act, foreseen)}
        />
      )}
      <Failure message={preview.isStale ? "" : withoutKeys(preview.failure ?? "")} />
      {act && !foreseen && !preview.failure && (
        <p class="note soft">Working out what this would change…</p>
      )}
      {foreseen && <Warnings voice={voice} foreseen={foreseen} />}
      {foreseen?.vote_doubt && (
        <VoteDoubt
          doubt={foreseen.vote_doubt}
          isAccepted={isDoubtAccepted}
          toggle={() => setDoubtAccepted(!isDoubtAccepted)}
        />
      )}
      <UnorderedActs acts={foreseen?.unordered ?? []} sides={sides} />
      <Ticks people={foreseen?.shown_to ?? []} ticked={shownTo} verb="Show the text to" />
      <Ticks people={foreseen?.readmitted ?? []} ticked={readmitted} verb="Let this key back in:" />
      <Ticks people={foreseen?.freed ?? []} ticked={kept} verb="Keep" />
      {toCheck.map((subject) => (
        <Identity {...subject} />
      ))}
      {toCheck.length > 0 && <HowToCompare />}
      {is("propose") && foreseen?.charter?.weakness && (
        <p class="note warning">{foreseen.charter.weakness}</p>
      )}
      <DropChoices drops={drops} droppable={foreseen?.droppable ?? []} offersAll={offersDrops} />
      {!!foreseen?.revoked.length && <UnseenWork peers={peers} />}
      {!!foreseen?.revoked.length && operations !== preview.value?.operations && (
        <ArrivedSince lookAgain={() => setAttempts(attempts + 1)} />
      )}
      {foreseen && <Particulars voice={voice} foreseen={foreseen} />}
    </Form>
  );
}

/** A fingerprint is shown for whoever would gain something, or could be mistaken for another. */
function needsChecking({ person }: IdentityCheck, foreseen: Foreseen): boolean {
  const changes = [...foreseen.people, ...(foreseen.after_votes?.people ?? [])];
  const isOut = changes.some(
    (change) =>
      change.person.key === person.key &&
      ["final", "contestable", "announced"].includes(change.after ?? ""),
  );
  return !isOut || !!person.warning;
}
