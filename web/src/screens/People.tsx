// Who is in the dossier, and what needs an admin's attention.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { Done, openDialog } from "../parts/Dialog";
import { Fingerprint, HowToCompare } from "../parts/Fingerprint";
import { Menu } from "../parts/Menu";
import { Avatar, Name } from "../parts/Name";
import type { Profile, Role } from "../peer/types";
import { isOut, UNLESS_IT_LAPSES } from "../trustees/sentences";
import { contains, count, nameOf, STANDINGS } from "../words";
import { Attention } from "./Attention";
import { ChangeRole, Invite, InviteAgain, lastRole, showInvitation } from "./Invite";
import { JoinRequests, SendLink } from "./Links";
import { Rename } from "./Naming";
import { PermissionHistory } from "./PermissionHistory";
import { remove, RemoveEverywhere, RemoveSince } from "./Removals";
import type { Within } from "./Shell";
import { ReplaceKey, Trustees, voteOut } from "./Trustees";

/** A shorter filter is not taken for the start of a key, since "be" and "dee" are hexadecimal too. */
const KEY_DIGITS = 6;

export function People({ dossier }: Within) {
  const people = dossier.people.value.people.filter((it) => !it.same_person_as);
  const [filter, setFilter] = useState("");
  const isWanted = ({ person, standing, is_trustee }: Profile) =>
    (person.key.startsWith(filter.toLowerCase()) && filter.length >= KEY_DIGITS) ||
    [nameOf(person), STANDINGS[standing], is_trustee ? "Trustee" : ""].some((it) =>
      contains(it, filter),
    );
  return (
    <div class="page">
      <header>
        <h1>People</h1>
        {dossier.isAdmin.value && (
          <div class="buttons">
            <button onClick={() => openDialog("Invite a colleague", <Invite dossier={dossier} />)}>
              Invite…
            </button>
            <button
              class="primary"
              onClick={() => openDialog("Invite by a link", <SendLink dossier={dossier} />)}
            >
              Send a link…
            </button>
          </div>
        )}
      </header>
      {dossier.isAdmin.value && <JoinRequests dossier={dossier} />}
      {dossier.status.value?.alerts.map((alert) => (
        <Attention dossier={dossier} alert={alert} />
      ))}
      {dossier.status.value?.may_have_more_alerts && (
        <p class="note">There may be more like these, which are listed as these are settled.</p>
      )}
      <p class="soft">
        Any admin can remove anyone. If two admins remove each other, the senior stays.
      </p>
      <input
        type="search"
        dir="auto"
        aria-label="Filter"
        placeholder="Filter by name, role or key"
        onInput={({ currentTarget }) => setFilter(currentTarget.value.trim())}
      />
      <ul class="rows" aria-label="People">
        {people.map(
          (profile, index) =>
            isWanted(profile) && (
              <Row key={profile.person.key} dossier={dossier} profile={profile} rank={index + 1} />
            ),
        )}
      </ul>
      {filter && !people.some(isWanted) && (
        <p class="soft" role="status">
          Nobody matches.
        </p>
      )}
      <Trustees dossier={dossier} />
      <PermissionHistory dossier={dossier} />
    </div>
  );
}

/** The admins come first, from senior to junior. */
function Row({ dossier, profile, rank }: Within & { profile: Profile; rank: number }) {
  const { person, standing, may_lapse, is_trustee } = profile;
  const [who, fingerprint] = [
    profile.card ?? person.key,
    profile.card_fingerprint ?? profile.fingerprint,
  ];
  const devices = dossier.people.value.people
    .filter((it) => it.device && (it === profile || it.same_person_as === person.key))
    .sort((one, other) => one.device! - other.device!);
  const is_you = profile.is_you || devices.some((it) => it.is_you);
  const isMember = !isOut(standing);
  const [isAdmin, name] = [dossier.isAdmin.value, nameOf(person)];
  const governs = isAdmin && !is_you;
  // Removing a trustee or a senior takes the trustees' votes, so a trustee casts theirs at once.
  const everyone = dossier.people.value.people;
  const ownRank = 1 + everyone.findIndex(({ is_you }) => is_you);
  const needsVotes = everyone[ownRank - 1]?.is_trustee && (is_trustee || rank < ownRank);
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
        <Name person={person} />
        {is_you && " (you)"}
        <small>
          {may_lapse ? `Removed, ${UNLESS_IT_LAPSES}` : STANDINGS[standing]}
          {standing === "admin" && (rank === 1 ? ", most senior" : `, no. ${rank} in seniority`)}
          {is_trustee && " · Trustee"}
          {isMember &&
            devices.length > 1 &&
            ` · ${count(devices.filter((it) => !isOut(it.standing)).length, "key")}`}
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
            devices.length > 1 && [
              "Computers…",
              dialog(`The computers of ${name}`, <Computers dossier={dossier} devices={devices} />),
            ],
            governs &&
              isMember && [
                "Change role…",
                dialog(
                  `Change the role of ${name}`,
                  <ChangeRole
                    dossier={dossier}
                    person={person}
                    role={standing as Role}
                    who={who}
                  />,
                ),
              ],
            governs &&
              !isMember && [
                "Invite again…",
                dialog(
                  `Invite ${name} again`,
                  <InviteAgain
                    dossier={dossier}
                    person={person}
                    role={lastRole(dossier, person)}
                  />,
                ),
              ],
            governs && [
              "Replace a lost key…",
              dialog(
                `Replace the key of ${name}`,
                <ReplaceKey dossier={dossier} person={person} who={who} />,
              ),
            ],
            governs && isMember && !needsVotes && ["Remove…", () => remove(dossier, person, who)],
            governs && isMember && needsVotes && ["Vote out…", () => voteOut(dossier, person, who)],
            governs && [
              "Remove as of a moment…",
              dialog(
                `Remove ${name} as of a moment`,
                <RemoveSince dossier={dossier} person={person} who={who} />,
              ),
            ],
            governs && [
              "Remove from all dossiers…",
              dialog(
                `Remove ${name} from all dossiers`,
                <RemoveEverywhere dossier={dossier} person={person} who={who} />,
              ),
            ],
          ]}
        />
      )}
    </li>
  );
}

/** One person's keys, for an admin who must deal with just one of them. */
function Computers({ dossier, devices }: Within & { devices: Profile[] }) {
  return (
    <>
      <ul class="rows" aria-label="Computers">
        {devices.map(({ person, device, standing, is_you }) => {
          const [isIn, name] = [!isOut(standing), `device ${device}`];
          const dialog = (title: string, content: ComponentChildren) => () =>
            openDialog(title, content);
          const role = lastRole(dossier, person);
          return (
            <li key={person.key} class={isIn ? "" : "removed"}>
              <div>
                Device {device} <code>{person.key.slice(0, 8)}</code>
                {is_you && " (this one)"}
                <small>{STANDINGS[standing]}</small>
              </div>
              {!is_you && (
                <>
                  <button
                    class="quiet"
                    aria-label={`${isIn ? "Change the role of" : "Let in"} ${name}`}
                    onClick={dialog(
                      `The role of ${name}`,
                      isIn ? (
                        <ChangeRole dossier={dossier} person={person} role={role} />
                      ) : (
                        <InviteAgain dossier={dossier} person={person} role={role} />
                      ),
                    )}
                  >
                    {isIn ? "Role…" : "Let in…"}
                  </button>
                  <button
                    aria-label={`Remove ${name}`}
                    onClick={dialog(
                      `Remove ${name}`,
                      <RemoveSince dossier={dossier} person={person} />,
                    )}
                  >
                    Remove…
                  </button>
                </>
              )}
            </li>
          );
        })}
      </ul>
      <Done />
    </>
  );
}
