// Who has the last word, and changing that: "Charters" in docs/RULE.md.

import { useState } from "preact/hooks";
import { openDialog } from "../parts/Dialog";
import { Failure, Field } from "../parts/Form";
import { Card } from "../parts/Gist";
import { useAnswer } from "../parts/hooks";
import { PeopleChoice } from "../parts/PeopleChoice";
import type { Dossier } from "../peer/dossier";
import type { Charter, Person } from "../peer/types";
import { isOut, sentence, Voice } from "../trustees/sentences";
import { situationOf } from "./situations";
import { count, isKey, nameOf } from "../words";
import { Act } from "./Act";
import { Terms } from "./Consequences";
import { showInvitation } from "./Invite";
import { Moments } from "./Moments";
import { move } from "./Moving";
import type { Within } from "./Shell";

export function Trustees({ dossier }: Within) {
  const { deeds, people, status } = dossier;
  const { value, failure } = useAnswer(() => dossier.get("charters"), [deeds.value, people.value]);
  if (!value) return <Failure message={failure} />;
  const voice = new Voice(dossier);
  const change = () => openDialog("Change the trustees", <ChangeTrustees dossier={dossier} />);
  const lockedOut = people.value.people.filter((it) => it.is_trustee && isOut(it.standing));
  const isAtTheTop = ({ id }: Charter) =>
    status.value?.alerts.some(({ step }) => step?.charter?.id === id);
  return (
    <section aria-label="Trustees">
      <h2>Trustees</h2>
      <p>
        <strong>{sentence(voice.trustees(value.in_force))}</strong> Trustees have the last word on
        who is removed, even over the most senior admin. The signed list of trustees is called the
        charter, and it changes only by their vote.
      </p>
      {lockedOut.map(({ person }) => (
        <p>
          {sentence(
            `${voice.is(person)} locked out, but will have a vote until taken off that list`,
          )}
        </p>
      ))}
      {value.in_force.weakness && <p class="soft">{value.in_force.weakness}</p>}
      {value.proposals
        .filter(({ charter }) => !isAtTheTop(charter))
        .map(({ charter, card }) => (
          <Card key={charter.id} {...situationOf(dossier, card, charter.author)}>
            <Terms voice={voice} charter={charter} />
          </Card>
        ))}
      {value.unlisted > 0 && (
        <p class="note">The history below has {count(value.unlisted, "earlier proposal")} too.</p>
      )}
      {dossier.isAdmin.value && (
        <div class="buttons start">
          <button onClick={change}>Change the trustees…</button>
          <button onClick={() => move(dossier)}>Move to a new dossier…</button>
        </div>
      )}
    </section>
  );
}

function ChangeTrustees({ dossier }: Within) {
  const candidates = dossier.people.value.people.filter(
    ({ standing, is_trustee }) => standing === "admin" || (is_trustee && !isOut(standing)),
  );
  const [present] = useState(() =>
    candidates.filter(({ is_trustee }) => is_trustee).map(({ person }) => person.key),
  );
  const [trustees, setTrustees] = useState(present);
  return (
    <Act dossier={dossier} act={{ propose: { trustees } }} action="Propose" offersDrops>
      <PeopleChoice
        legend="Choose three or five admins. Anyone whom you untick stays a member."
        people={candidates.map(({ person }) => person)}
        chosen={trustees}
        choose={setTrustees}
      />
    </Act>
  );
}

export function voteOut(dossier: Dossier, person: Person, who = person.key) {
  openDialog(
    `Vote ${nameOf(person)} out`,
    <Act dossier={dossier} act={{ vote_out: { who } }} action="Vote them out" />,
  );
}

export function ReplaceKey({ dossier, person, who }: Within & { person: Person; who: string }) {
  const [typed, setTyped] = useState("");
  const [since, setSince] = useState<string | null>(null);
  const key = typed.trim().toLowerCase();
  return (
    <Act
      dossier={dossier}
      act={isKey(key) ? { replace_key: { who, key, since } } : undefined}
      action="Replace the key"
      signed={() => showInvitation(dossier, { key, name: person.name })}
    >
      <Field
        label="Their new key"
        hint="It is on the first page of Tideline on their new computer."
      >
        <input
          value={typed}
          onInput={(event) => setTyped(event.currentTarget.value)}
          spellcheck={false}
        />
      </Field>
      <Failure
        message={
          key && !isKey(key)
            ? "That is not a key, which has 64 digits and letters from a to f."
            : ""
        }
      />
      <Moments
        dossier={dossier}
        person={person}
        since={since}
        choose={setSince}
        none="Nobody else has used the old key: keep all of its work"
      />
    </Act>
  );
}
