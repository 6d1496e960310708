// What needs someone's attention, with the step that they can take.

import { closeDialog, openDialog } from "../parts/Dialog";
import { Form } from "../parts/Form";
import { Sentence } from "../parts/Name";
import type { Dossier } from "../peer/dossier";
import type { Alert, Person } from "../peer/types";
import { nameOf } from "../words";
import { confirmRemoval, contest } from "./Removals";
import type { Within } from "./Shell";
import { repair, vote } from "./Trustees";

/** What keeps the user's own work from their colleagues is shown above every page instead. */
export function hasBanner(dossier: Dossier, { concern, person }: Alert): boolean {
  if (concern === "little_room") return person.key === dossier.me && !dossier.isAdmin.value;
  return concern === "removed" || concern === "removal_expected";
}

export function ShortOfRoom({ dossier }: Within) {
  const alert = dossier.status.value?.alerts.find(
    (alert) => alert.concern === "little_room" && hasBanner(dossier, alert),
  );
  return alert ? (
    <section class="banner" aria-label="You are short of room">
      <p role="status">
        <strong>{alert.message}</strong> {alert.hint}
      </p>
    </section>
  ) : null;
}

export function Attention({ dossier, alert }: Within & { alert: Alert }) {
  if (hasBanner(dossier, alert)) return null;
  const [label, take] = stepFor(dossier, alert) ?? [];
  return (
    <div class="note warning attention">
      <p>
        <strong>
          <Sentence text={alert.message} />
        </strong>{" "}
        <Sentence text={alert.hint} />
      </p>
      {take && <button onClick={take}>{label}</button>}
    </div>
  );
}

function stepFor(
  dossier: Dossier,
  { concern, person, remedy }: Alert,
): [label: string, take: () => void] | undefined {
  if (concern === "little_room" && dossier.isAdmin.value)
    return ["Give more room", () => giveRoom(dossier, person)];
  if (!remedy) return;
  if (remedy === "contest") return ["Contest…", () => contest(dossier)];
  if ("vote" in remedy) {
    const label = concern === "dispute" ? `Side with ${nameOf(person)}…` : "Vote…";
    return [label, () => vote(dossier, remedy.vote.op)];
  }
  if ("repair" in remedy) return ["Repair…", () => repair(dossier)];
  if ("confirm" in remedy)
    return [concern === "lapsed" ? "Adopt…" : "Confirm…", () => confirmRemoval(dossier, person)];
}

function giveRoom(dossier: Dossier, person: Person) {
  openDialog(
    `Give ${nameOf(person)} more room`,
    <Form
      action="Give more room"
      submit={() => dossier.post("room", { who: person.key }).then(closeDialog)}
      cancel={closeDialog}
    >
      <p>
        Everyone starts with room for about a million keystrokes, or 20 MB of text, so that nobody
        can fill their colleagues’ disks. This adds as much again.
      </p>
    </Form>,
  );
}
