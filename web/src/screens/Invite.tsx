// Inviting someone, and changing their role.

import { useState } from "preact/hooks";
import { closeDialog, Done, openDialog } from "../parts/Dialog";
import { HowToCompare, Identity } from "../parts/Fingerprint";
import { Failure, Field, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { Shareable } from "../parts/Shareable";
import type { Dossier } from "../peer/dossier";
import type { Person, Role } from "../peer/types";
import { nameOf, STANDINGS } from "../words";
import { Act } from "./Act";
import { NoHubWarning, useHubs } from "./Hubs";
import { useIdentityCheck } from "./Naming";
import type { Within } from "./Shell";

const ROLES: [Role, string][] = [
  ["reader", "Reads everything, history included"],
  ["editor", "Also writes and comments"],
  ["admin", "Also invites and removes people"],
];

export function RoleChoice({ role, choose }: { role: Role; choose(role: Role): void }) {
  return (
    <fieldset>
      <legend>Role</legend>
      {ROLES.map(([value, meaning]) => (
        <label class="choice">
          <input
            type="radio"
            name="role"
            value={value}
            checked={value === role}
            onChange={() => choose(value)}
          />
          <span>
            {STANDINGS[value]} <small>{meaning}</small>
          </span>
        </label>
      ))}
    </fieldset>
  );
}

export function Invite({ dossier }: Within) {
  const [role, setRole] = useState<Role>("editor");
  const [typed, setTyped] = useState({ name: "", key: "" });
  const [who, name] = [typed.key.trim().toLowerCase(), typed.name.trim()];
  const check = useIdentityCheck(dossier, who, name);
  const field = (which: keyof typeof typed) => ({
    value: typed[which],
    onInput: ({ currentTarget }: { currentTarget: HTMLInputElement }) =>
      setTyped({ ...typed, [which]: currentTarget.value }),
  });
  async function invite() {
    // For a member this could be a demotion, which must be previewed.
    const member = dossier.people.value.people.find(
      ({ person, card, standing }) =>
        [person.key, card].includes(who) && ROLES.some(([role]) => role === standing),
    );
    if (member)
      return openDialog(
        "They are already a member",
        <ChangeRole dossier={dossier} person={member.person} role={role} who={who} />,
      );
    const act = { grant: { who, role, name } };
    const { cautions, people, outline } = await dossier.post("preview", act);
    if (cautions.length || people.some(({ before }) => before))
      return openDialog(
        "Check this key first",
        <InviteAgain dossier={dossier} person={{ key: who, name }} name={name} role={role} />,
      );
    await dossier.post("sign", { act, shown: outline });
    showInvitation(dossier, { key: who, name });
  }
  return (
    <Form action="Invite" submit={invite} cancel={closeDialog}>
      <Field label="Their name">
        <input {...field("name")} required dir="auto" />
      </Field>
      <Field
        label="Their key"
        hint="It is on their Tideline’s first page. If they have a card, give that instead."
      >
        <input
          {...field("key")}
          required
          pattern="\s*([0-9a-fA-F]{64}|tideline:\/\/card\/.*)\s*"
          title="64 digits and letters, or a card"
          spellcheck={false}
        />
      </Field>
      <Failure message={check.failure} />
      {check.value && <Identity {...check.value} />}
      {check.value && <HowToCompare />}
      <RoleChoice role={role} choose={setRole} />
    </Form>
  );
}

/** For a key that the dossier has known. It gets a `name` only if one was typed for it. */
export function InviteAgain(props: Within & { person: Person; role: Role; name?: string }) {
  const { dossier, person, name } = props;
  const [role, setRole] = useState(props.role);
  return (
    <Act
      dossier={dossier}
      act={{ grant: { who: person.key, role, name } }}
      action="Let them in"
      signed={() => showInvitation(dossier, person)}
    >
      <RoleChoice role={role} choose={setRole} />
    </Act>
  );
}

export function showInvitation(dossier: Dossier, person: Person) {
  openDialog(`Send this to ${nameOf(person)}`, <Invitation dossier={dossier} />);
}

function Invitation({ dossier }: Within) {
  const hubs = useHubs(dossier).value?.hubs;
  const { value, failure } = useAnswer(() => dossier.get("ticket"), [hubs?.join()]);
  return (
    <>
      <p class="soft">
        They paste it under “Join with an invitation”. It lets nobody else into the dossier. Keep
        Tideline running until they have joined.
      </p>
      {hubs?.length === 0 && <NoHubWarning dossier={dossier} />}
      <Failure message={failure} />
      {value && <Shareable what="invitation" text={value.ticket} />}
      <Done />
    </>
  );
}

/** The role that someone has or last had, or else the one that gives least away. */
export function lastRole(dossier: Dossier, { key }: Person): Role {
  const profile = dossier.people.value.people.find(({ person }) => person.key === key);
  return (
    ROLES.find(([role]) => role === profile?.standing)?.[0] ?? profile?.former_role ?? "reader"
  );
}

/** Settles a grant or removal of which only word has come. */
export function giveRoleAfresh(dossier: Dossier, person: Person) {
  openDialog(
    `Give ${nameOf(person)} a role afresh`,
    <ChangeRole dossier={dossier} person={person} role={lastRole(dossier, person)} />,
  );
}

export function ChangeRole({
  dossier,
  person,
  role: first,
  who = person.key,
}: Within & { person: Person; role: Role; who?: string }) {
  const [role, setRole] = useState(first);
  return (
    <Act dossier={dossier} act={{ grant: { who, role } }} action="Change the role">
      <RoleChoice role={role} choose={setRole} />
    </Act>
  );
}
