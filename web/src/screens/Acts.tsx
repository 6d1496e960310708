// Inviting, changing a role, removing, confirming and contesting: "A person's act" in docs/RULE.md.

import type { ComponentChildren } from "preact";
import { useMemo, useState } from "preact/hooks";
import { closeDialog, Done, openDialog } from "../parts/Dialog";
import { HowToCompare, Identity } from "../parts/Fingerprint";
import { Failure, Field, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { Shareable } from "../parts/Shareable";
import { post } from "../peer/client";
import type { Dossier } from "../peer/dossier";
import { unhandled } from "../peer/routes";
import type { Intention, Person, Role } from "../peer/types";
import { claimedTime, count, nameOf, STANDINGS } from "../words";
import { Consequences } from "./Consequences";
import { useIdentityCheck } from "./Naming";
import type { Within } from "./Shell";
import { UnseenWork } from "./UnseenWork";

const ROLES: [Role, string][] = [
  ["reader", "Reads everything, history included"],
  ["editor", "Also writes and comments"],
  ["admin", "Also invites and removes people"],
];

interface ActProps extends Within {
  act: Intention;
  action: string;
  children?: ComponentChildren;
}

/** Work that has not arrived is about to be excluded, so whoever is at hand is asked for theirs. */
function refresh(dossier: string): Promise<unknown> {
  return post("dossiers/{dossier}/refresh", undefined, { dossier });
}

/** Signs an act, provided that it would still do what the preview with this outline showed. */
function sign(dossier: Dossier, act: Intention, shown: string): Promise<unknown> {
  if (act === "contest") return dossier.post("contest", undefined, { shown });
  if ("grant" in act) return dossier.post("grant", act.grant, { shown });
  if ("revoke" in act) return dossier.post("revoke", act.revoke, { shown });
  if ("confirm" in act) return dossier.post("confirm", act.confirm, { shown });
  return unhandled(act);
}

/** The preview follows the dossier, and the peer signs nothing but what it showed. */
function Act({ dossier, act, action, children }: ActProps) {
  const { operations } = dossier.status.value!;
  const [attempts, setAttempts] = useState(0);
  const chosen = JSON.stringify(act);
  const is = (kind: "grant" | "revoke") => typeof act === "object" && kind in act;
  const refreshing = useMemo(() => (is("revoke") ? refresh(dossier.id) : undefined), []);
  const preview = useAnswer(async () => {
    await refreshing;
    return { chosen, foreseen: await dossier.post("preview", act) };
  }, [chosen, operations, attempts]);
  const foreseen = preview.value?.foreseen;
  return (
    <Form
      action={action}
      isGrave={!is("grant")}
      isDisabled={!foreseen || preview.value?.chosen !== chosen}
      submit={() =>
        sign(dossier, act, foreseen!.outline)
          .then(closeDialog)
          .finally(() => setAttempts(attempts + 1))
      }
      cancel={closeDialog}
    >
      {children}
      <Failure message={preview.isStale ? "" : preview.failure} />
      {foreseen?.subjects
        .filter(({ person }) => is("grant") || person.warning)
        .map((subject) => (
          <Identity {...subject} />
        ))}
      {foreseen && <Consequences {...foreseen} />}
      {!foreseen && !preview.failure && (
        <p class="note soft">Working out what this would change…</p>
      )}
      {!!foreseen?.revoked.length && <UnseenWork dossier={dossier} />}
    </Form>
  );
}

function RoleChoice({ role, choose }: { role: Role; choose(role: Role): void }) {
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

export function Invite({ dossier, person }: Within & { person?: Person }) {
  const [role, setRole] = useState<Role>("editor");
  const [typed, setTyped] = useState({ name: person?.name ?? "", key: person?.key ?? "" });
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
      ({ person, standing }) => person.key === who && ROLES.some(([role]) => role === standing),
    );
    if (member)
      return openDialog(
        "They are already a member",
        <ChangeRole dossier={dossier} person={member.person} role={role} />,
      );
    await dossier.post("grant", { who, role, name });
    showInvitation(dossier, { key: who, name });
  }
  return (
    <Form action="Invite" submit={invite} cancel={closeDialog}>
      <Field label="Their name">
        <input {...field("name")} required dir="auto" />
      </Field>
      <Field label="Their key" hint="It is on their Tideline’s first page.">
        <input
          {...field("key")}
          required
          pattern="\s*[0-9a-fA-F]{64}\s*"
          title="64 digits and letters"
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

export function showInvitation(dossier: Dossier, person: Person) {
  openDialog(`Send this to ${nameOf(person)}`, <Invitation dossier={dossier} />);
}

function Invitation({ dossier }: Within) {
  const { value, failure } = useAnswer(() => dossier.get("ticket"), []);
  return (
    <>
      <p class="soft">
        They paste it under “Join with an invitation”. It is useless to anyone who is not a member.
        Keep Tideline running until they have joined.
      </p>
      <Failure message={failure} />
      {value && <Shareable what="invitation" text={value.ticket} />}
      <Done />
    </>
  );
}

export function ChangeRole({
  dossier,
  person,
  role: first,
}: Within & { person: Person; role: Role }) {
  const [role, setRole] = useState(first);
  return (
    <Act dossier={dossier} act={{ grant: { who: person.key, role } }} action="Change the role">
      <RoleChoice role={role} choose={setRole} />
    </Act>
  );
}

export function remove(dossier: Dossier, person: Person) {
  openDialog(
    `Remove ${nameOf(person)}`,
    <Act dossier={dossier} act={{ revoke: { who: person.key } }} action="Remove" />,
  );
}

export function confirmRemoval(dossier: Dossier, person: Person) {
  openDialog(
    `Confirm the removal of ${nameOf(person)}`,
    <Act dossier={dossier} act={{ confirm: { who: person.key } }} action="Confirm the removal" />,
  );
}

export function contest(dossier: Dossier) {
  openDialog(
    "Contest your removal",
    <Act dossier={dossier} act="contest" action="Contest">
      <p class="soft">
        This removes whoever removed you, and anyone who backed them. The more senior stays, unless
        the trustees decide otherwise.
      </p>
    </Act>,
  );
}

export function RemoveSince({ dossier, person }: Within & { person: Person }) {
  const { value: stints, failure } = useAnswer(
    () => dossier.get("stints/{who}", { who: person.key }),
    [],
  );
  const [since, setSince] = useState<string | undefined>(undefined);
  const chosen = stints?.findIndex(({ op }) => op === since) ?? -1;
  return (
    <Act dossier={dossier} act={{ revoke: { who: person.key, since } }} action="Remove">
      <p class="soft">
        For a stolen laptop or a vandal. Choose the earliest work that you do not trust: it and
        everything after it is excluded. Go by the words, since a thief can fake the dates.
      </p>
      <Failure message={failure} />
      <fieldset class="stints">
        <legend>Their work, newest first</legend>
        {stints?.map(({ op, text, deleted, claimed_at_s }, index) => (
          <label class={`choice ${index <= chosen ? "doomed" : ""}`}>
            <input type="radio" name="since" checked={op === since} onChange={() => setSince(op)} />
            <span>
              <bdi>{text.trim() || (deleted ? "" : "A comment, a name or a space")}</bdi>
              <small>
                {[
                  deleted > 0 && `Deleted ${count(deleted, "character")}`,
                  claimedTime(claimed_at_s),
                ]
                  .filter(Boolean)
                  .join(" · ")}
              </small>
            </span>
          </label>
        ))}
      </fieldset>
    </Act>
  );
}

export function RemoveEverywhere({ person }: { person: Person }) {
  const who = person.key;
  const [attempts, setAttempts] = useState(0);
  const { value, failure, isStale } = useAnswer(
    () => post("preview-dismissal", { who }),
    [attempts],
  );
  const possible = value?.dossiers.filter(({ consequences }) => consequences) ?? [];
  async function removeAll() {
    try {
      for (const { dossier, consequences } of possible) {
        await refresh(dossier.id);
        const parameters = { dossier: dossier.id, shown: consequences!.outline };
        await post("dossiers/{dossier}/revoke", { who }, parameters);
      }
      closeDialog();
    } finally {
      setAttempts(attempts + 1);
    }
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
      {value?.dossiers.map(({ dossier, consequences, problem }) => (
        <>
          <h3>
            <bdi>{dossier.name}</bdi>
          </h3>
          {consequences ? (
            <Consequences {...consequences} />
          ) : (
            <p class="note warning">They will stay: {problem?.cause}.</p>
          )}
        </>
      ))}
    </Form>
  );
}
