// Who is in the dossier, and what needs an admin's attention.

import type { ComponentChildren } from "preact";
import { closeDialog, Done, openDialog } from "../parts/Dialog";
import { Fingerprint, HowToCompare } from "../parts/Fingerprint";
import { Form } from "../parts/Form";
import { Menu } from "../parts/Menu";
import { Avatar, Name } from "../parts/Name";
import type { Dossier } from "../peer/dossier";
import type { Alert, Concern, Person, Profile, Role } from "../peer/types";
import { count, nameOf, STANDINGS } from "../words";
import {
  ChangeRole,
  confirmRemoval,
  Invite,
  remove,
  RemoveEverywhere,
  RemoveSince,
  showInvitation,
} from "./Acts";
import { Rename } from "./Naming";
import { PermissionHistory } from "./PermissionHistory";
import type { Within } from "./Shell";

const ADVICE: Record<Concern, [advice: string, action?: string] | null> = {
  // These two are about the user, and have a banner above every page.
  removed: null,
  removal_expected: null,
  contestable: [
    "It is final once the trustees confirm it. For anyone but a trustee, a senior admin will do.",
    "Confirm…",
  ],
  lapsed: ["If they should still be out, adopt the removal as your own.", "Adopt…"],
  can_still_revoke: ["A more senior admin, or the trustees, can close it for good.", "Confirm…"],
  vote_short: ["Votes never expire. If that would do harm, move the work to a new dossier."],
  little_room: ["If it is real work, an admin can give them more.", "Give more room"],
};

export function People({ dossier }: Within) {
  const { people, quorum } = dossier.people.value;
  const trustees = people.filter(({ is_trustee }) => is_trustee).length;
  return (
    <div class="page">
      <header>
        <h1>People</h1>
        {dossier.isAdmin.value && (
          <button
            class="primary"
            onClick={() => openDialog("Invite a colleague", <Invite dossier={dossier} />)}
          >
            Invite…
          </button>
        )}
      </header>
      {dossier.status.value?.alerts.map((alert) => (
        <Attention dossier={dossier} alert={alert} />
      ))}
      <p class="soft">
        Any admin can remove anyone. If two admins remove each other, the senior stays.{" "}
        {trustees === 1
          ? "The one trustee has"
          : `Any ${quorum} of the ${count(trustees, "trustee")} have`}{" "}
        the last word.
      </p>
      <ul class="rows" aria-label="People">
        {people.map((profile, index) => (
          <Row key={profile.person.key} dossier={dossier} profile={profile} rank={index + 1} />
        ))}
      </ul>
      <PermissionHistory dossier={dossier} />
    </div>
  );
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

function Attention({ dossier, alert: { concern, person, message } }: Within & { alert: Alert }) {
  const [advice, action] = ADVICE[concern] ?? [];
  const act = concern === "little_room" ? giveRoom : confirmRemoval;
  return advice ? (
    <div class="note warning attention">
      <p>
        <strong>{message}</strong> {advice}
      </p>
      {action && dossier.isAdmin.value && (
        <button onClick={() => act(dossier, person)}>{action}</button>
      )}
    </div>
  ) : null;
}

/** The admins come first, from senior to junior. */
function Row({ dossier, profile, rank }: Within & { profile: Profile; rank: number }) {
  const { person, fingerprint, standing, is_trustee, is_you } = profile;
  const isMember = standing !== "final" && standing !== "contestable";
  const [isAdmin, name] = [dossier.isAdmin.value, nameOf(person)];
  const governs = isAdmin && !is_you;
  const dialog = (title: string, content: ComponentChildren) => () => openDialog(title, content);
  const compare = (
    <>
      <Fingerprint words={fingerprint} />
      <HowToCompare />
      <Done />
    </>
  );
  return (
    <li class={isMember ? "" : "removed"}>
      <Avatar person={person} />
      <div>
        <Name person={person} withKey />
        {is_you && " (you)"}
        <small>
          {STANDINGS[standing]}
          {standing === "admin" && (rank === 1 ? ", most senior" : `, no. ${rank} in seniority`)}
          {is_trustee && " · Trustee"}
        </small>
      </div>
      <button
        class="quiet"
        aria-label={`Fingerprint of ${name}`}
        onClick={dialog(`The fingerprint of ${name}`, compare)}
      >
        Fingerprint
      </button>
      {isAdmin && (
        <Menu
          label="Manage"
          description={`Manage ${name}`}
          choices={[
            governs && isMember && ["Show the invitation", () => showInvitation(dossier, person)],
            ["Rename…", dialog(`Rename ${name}`, <Rename dossier={dossier} person={person} />)],
            governs &&
              isMember && [
                "Change role…",
                dialog(
                  `Change the role of ${name}`,
                  <ChangeRole dossier={dossier} person={person} role={standing as Role} />,
                ),
              ],
            governs &&
              !isMember && [
                "Invite again…",
                dialog("Invite a colleague", <Invite dossier={dossier} person={person} />),
              ],
            governs && isMember && ["Remove…", () => remove(dossier, person)],
            governs && [
              "Remove as of a moment…",
              dialog(
                `Remove ${name} as of a moment`,
                <RemoveSince dossier={dossier} person={person} />,
              ),
            ],
            governs && [
              "Remove from all dossiers…",
              dialog(`Remove ${name} from all dossiers`, <RemoveEverywhere person={person} />),
            ],
          ]}
        />
      )}
    </li>
  );
}
