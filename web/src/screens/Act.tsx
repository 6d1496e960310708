// The form in which any change of permissions is previewed and then signed.

import type { ComponentChildren } from "preact";
import { useMemo, useState } from "preact/hooks";
import { closeDialog } from "../parts/Dialog";
import { Identity } from "../parts/Fingerprint";
import { Failure, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { post } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import { unhandled } from "../peer/routes";
import type { Consequences as Foreseen, IdentityCheck, Intention } from "../peer/types";
import { Consequences } from "./Consequences";
import type { Within } from "./Shell";
import { UnseenWork } from "./UnseenWork";

interface ActProps extends Within {
  /** There is none until the form has been filled in. */
  act?: Intention;
  action: string;
  signed?(): void;
  children?: ComponentChildren;
}

/** Work that has not arrived is about to be excluded, so whoever is at hand is asked for theirs. */
export function refresh(dossier: string): Promise<unknown> {
  return post("dossiers/{dossier}/refresh", undefined, { dossier });
}

/** Signs an act, provided that it would still do what the preview with this outline showed. */
function sign(dossier: Dossier, act: Intention, shown: string): Promise<unknown> {
  if (act === "contest") return dossier.post("contest", undefined, { shown });
  if ("grant" in act) return dossier.post("grant", act.grant, { shown });
  if ("revoke" in act) return dossier.post("revoke", act.revoke, { shown });
  if ("confirm" in act) return dossier.post("confirm", act.confirm, { shown });
  if ("vote_out" in act) return dossier.post("vote-out", act.vote_out, { shown });
  if ("replace_key" in act) return dossier.post("replace-key", act.replace_key, { shown });
  if ("propose" in act) return dossier.post("propose", act.propose, { shown });
  if ("vote" in act) return dossier.post("vote", act.vote, { shown });
  if ("repair" in act) return dossier.post("repair", act.repair, { shown });
  return unhandled(act);
}

/** The preview follows the dossier, and the peer signs nothing but what it showed. */
export function Act({ dossier, act, action, signed = closeDialog, children }: ActProps) {
  const { operations } = dossier.status.value!;
  const [attempts, setAttempts] = useState(0);
  const chosen = JSON.stringify(act);
  const is = (kind: "grant" | "propose") => typeof act === "object" && kind in act;
  const refreshing = useMemo(
    () => (is("grant") || act === "contest" ? undefined : refresh(dossier.id)),
    [],
  );
  const preview = useAnswer(async () => {
    await refreshing;
    return { chosen, foreseen: act && (await dossier.post("preview", act)) };
  }, [chosen, operations, attempts]);
  const foreseen = preview.value?.foreseen;
  return (
    <Form
      action={action}
      isGrave={!is("grant") && !is("propose")}
      isDisabled={!foreseen || preview.value?.chosen !== chosen}
      submit={() =>
        sign(dossier, act!, foreseen!.outline)
          .then(signed)
          .finally(() => setAttempts(attempts + 1))
      }
      cancel={closeDialog}
    >
      {children}
      <Failure message={preview.isStale ? "" : preview.failure} />
      {foreseen?.subjects
        .filter((subject) => needsChecking(subject, foreseen))
        .map((subject) => (
          <Identity {...subject} />
        ))}
      {foreseen && <Consequences {...foreseen} />}
      {act && !foreseen && !preview.failure && (
        <p class="note soft">Working out what this would change…</p>
      )}
      {!!foreseen?.revoked.length && <UnseenWork dossier={dossier} />}
    </Form>
  );
}

/** A fingerprint is shown for whoever would gain something, or could be mistaken for another. */
function needsChecking({ person }: IdentityCheck, foreseen: Foreseen): boolean {
  const changes = [...foreseen.people, ...(foreseen.after_votes?.people ?? [])];
  const isOut = changes.some(
    (change) =>
      change.person.key === person.key && ["final", "contestable"].includes(change.after ?? ""),
  );
  return !isOut || !!person.warning;
}
