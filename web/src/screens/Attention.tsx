// What needs someone's attention, with the step that they can take.

import { Sentence } from "../parts/Name";
import type { Dossier } from "../peer/dossier";
import type { Alert } from "../peer/types";
import { nameOf } from "../words";
import { giveRoleAfresh } from "./Invite";
import { confirmRemoval, contest, remove } from "./Removals";
import type { Within } from "./Shell";
import { repair, vote } from "./Trustees";

/** What keeps the user's own work from their colleagues is shown above every page instead. */
export function hasBanner({ concern }: Alert): boolean {
  return concern === "removed" || concern === "removal_expected" || concern === "work_waiting";
}

export function WorkWaiting({ dossier }: Within) {
  const alert = dossier.status.value?.alerts.find((alert) => alert.concern === "work_waiting");
  return alert ? (
    <section class="banner" aria-label="Some of your work is waiting">
      <p role="status">
        <strong>{alert.message}</strong> {alert.hint}
      </p>
    </section>
  ) : null;
}

export function Attention({ dossier, alert }: Within & { alert: Alert }) {
  if (hasBanner(alert)) return null;
  const [label, take] = stepFor(dossier, alert) ?? [];
  const isOnNotice = alert.concern === "suspended" || alert.concern === "served_on_notice";
  return (
    <div class="note warning attention">
      <p>
        <strong>
          <Sentence text={alert.message} />
        </strong>{" "}
        <Sentence text={alert.hint} />
      </p>
      {take && <button onClick={take}>{label}</button>}
      {isOnNotice && dossier.isAdmin.value && (
        <button onClick={() => giveRoleAfresh(dossier, alert.person)}>Let them in…</button>
      )}
    </div>
  );
}

function stepFor(
  dossier: Dossier,
  { concern, person, remedy }: Alert,
): [label: string, take: () => void] | undefined {
  if (!remedy) return;
  if (remedy === "contest") return ["Contest…", () => contest(dossier)];
  if ("vote" in remedy) {
    const label = concern === "dispute" ? `Side with ${nameOf(person)}…` : "Vote…";
    return [label, () => vote(dossier, remedy.vote.op)];
  }
  if ("revoke" in remedy) return ["Remove…", () => remove(dossier, person, remedy.revoke.since)];
  if ("repair" in remedy) return ["Repair…", () => repair(dossier)];
  if ("grant" in remedy)
    return ["Demote afresh…", () => giveRoleAfresh(dossier, person, remedy.grant.role)];
  if ("confirm" in remedy)
    return [concern === "lapsed" ? "Adopt…" : "Confirm…", () => confirmRemoval(dossier, person)];
}
