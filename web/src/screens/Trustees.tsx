// Who has the last word, and changing that: "Charters" in docs/RULE.md.

import { useState } from "preact/hooks";
import { openDialog } from "../parts/Dialog";
import { Field } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { Name, Sentence } from "../parts/Name";
import type { Dossier } from "../peer/dossier";
import type { Person } from "../peer/types";
import { isKey, nameOf } from "../words";
import { Act } from "./Act";
import { Deciders } from "./Consequences";
import { showInvitation } from "./Invite";
import type { Within } from "./Shell";

export function Trustees({ dossier }: Within) {
  const { deeds, people } = dossier;
  const { value } = useAnswer(() => dossier.get("charters"), [deeds.value, people.value]);
  if (!value) return null;
  const change = () => openDialog("Change the trustees", <ChangeTrustees dossier={dossier} />);
  return (
    <section aria-label="Trustees">
      <h2>Trustees</h2>
      <div class="attention">
        <p>
          The last word on any removal lies with <Deciders {...value.in_force} />.{" "}
          <span class="soft">{value.in_force.weakness}</span>
        </p>
        {dossier.isAdmin.value && <button onClick={change}>Change the trustees…</button>}
      </div>
      {value.proposals.map(({ charter, progress, remedy }) => (
        <div class="note attention" key={charter.id}>
          <p>
            <Name person={charter.author} /> proposes a charter that gives it to{" "}
            <Deciders {...charter} />. <Sentence text={progress} />
          </p>
          {remedy && <button onClick={() => vote(dossier, charter.id)}>Vote…</button>}
        </div>
      ))}
    </section>
  );
}

function ChangeTrustees({ dossier }: Within) {
  const candidates = dossier.people.value.people.filter(
    ({ standing, is_trustee }) =>
      standing === "admin" || (is_trustee && standing !== "final" && standing !== "contestable"),
  );
  const [trustees, setTrustees] = useState(() =>
    candidates.filter(({ is_trustee }) => is_trustee).map(({ person }) => person.key),
  );
  const toggle = (key: string) =>
    setTrustees(trustees.includes(key) ? trustees.filter((it) => it !== key) : [...trustees, key]);
  return (
    <Act dossier={dossier} act={{ propose: { trustees } }} action="Propose">
      <fieldset class="stints">
        <legend>Choose three or five of the admins</legend>
        {candidates.map(({ person }) => (
          <label class="choice">
            <input
              type="checkbox"
              checked={trustees.includes(person.key)}
              onChange={() => toggle(person.key)}
            />
            <Name person={person} withKey />
          </label>
        ))}
      </fieldset>
      <small>Someone who is left out stays a member. To remove a trustee, vote them out.</small>
    </Act>
  );
}

export function vote(dossier: Dossier, op: string) {
  openDialog(
    "Vote as a trustee",
    <Act dossier={dossier} act={{ vote: { op } }} action="Vote for it">
      <p class="soft">A vote cannot be taken back. If you do not agree, simply do not vote.</p>
    </Act>,
  );
}

export function voteOut(dossier: Dossier, person: Person) {
  openDialog(
    `Vote ${nameOf(person)} out`,
    <Act dossier={dossier} act={{ vote_out: { who: person.key } }} action="Vote them out" />,
  );
}

export function repair(dossier: Dossier) {
  openDialog(
    "Repair the line of charters",
    <Act dossier={dossier} act={{ repair: {} }} action="Vote for the repair">
      <p class="soft">
        Former trustees could still swap an old charter for another. A newer charter, voted for by
        the other trustees of that time, stops them.
      </p>
    </Act>,
  );
}

export function ReplaceKey({ dossier, person }: Within & { person: Person }) {
  const [typed, setTyped] = useState("");
  const key = typed.trim().toLowerCase();
  return (
    <Act
      dossier={dossier}
      act={isKey(key) ? { replace_key: { who: person.key, key } } : undefined}
      action="Replace the key"
      signed={() => showInvitation(dossier, { key, name: person.name })}
    >
      <Field
        label="Their new key"
        hint="It takes over their role and their name, and the old key is removed. Have them read you its fingerprint."
      >
        <input
          value={typed}
          onInput={(event) => setTyped(event.currentTarget.value)}
          spellcheck={false}
        />
      </Field>
    </Act>
  );
}
