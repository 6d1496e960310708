// What needs someone's attention, with the step that they can take.

import { Card } from "../parts/Gist";
import { withoutKeys } from "../parts/Name";
import type { Alert } from "../peer/types";
import { Voice } from "../trustees/sentences";
import { Terms } from "./Consequences";
import type { Within } from "./Shell";
import { situationOf } from "./situations";

/** What keeps the user's own work from their colleagues is shown above every page instead. */
export function hasBanner({ concern }: Alert): boolean {
  return ["removed", "removal_expected", "work_waiting", ...MOVE_CONCERNS].includes(concern);
}

/** The alerts about a move, which every member must see before they write. */
export const MOVE_CONCERNS: Alert["concern"][] = [
  "doubtful_move",
  "untrusted_mover",
  "barred",
  "damaged_origin",
  "missed_removal",
  "withdrawn_work",
  "work_left_behind",
];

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

/** A colleague's Tideline is too new for this one, which the user alone can mend. */
export function MustUpgrade({ dossier }: Within) {
  const newer = dossier.status.value?.other_programs?.find((it) => it.is_newer);
  return newer ? (
    <section class="banner" aria-label="Tideline needs upgrading">
      <p role="status">{newer.message}</p>
    </section>
  ) : null;
}

export function Attention({ dossier, alert }: Within & { alert: Alert }) {
  if (hasBanner(alert)) return null;
  const charter = alert.step?.charter;
  return (
    <Card {...situationOf(dossier, alert.card, alert.person)}>
      {alert.concern === "contestable" && <p>{withoutKeys(alert.hint)}</p>}
      {charter && <Terms voice={new Voice(dossier)} charter={charter} />}
    </Card>
  );
}
