// The names that admins give people.

import { useState } from "preact/hooks";
import { closeDialog } from "../parts/Dialog";
import { Identity } from "../parts/Fingerprint";
import { Failure, Field, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import type { Dossier } from "../peer/dossier";
import type { Person } from "../peer/types";
import { isCard, isKey } from "../words";
import type { Within } from "./Shell";

/** Follows a name and a key as they are typed, to say who that is and who else it could seem. */
export function useIdentityCheck(dossier: Dossier, who: string, name: string) {
  return useAnswer(
    async () =>
      (isKey(who) || isCard(who)) && name ? dossier.post("preview-name", { who, name }) : undefined,
    [who, name],
  );
}

export function Rename({ dossier, person }: Within & { person: Person }) {
  const [name, setName] = useState(person.name ?? "");
  const naming = { who: person.key, name: name.trim() };
  const check = useIdentityCheck(dossier, naming.who, naming.name);
  return (
    <Form
      action="Rename"
      isDisabled={check.isStale || !check.value}
      submit={() => dossier.post("name", naming).then(closeDialog)}
      cancel={closeDialog}
    >
      <Field
        label="Name in this dossier"
        hint="Everyone sees it beside this person’s work, and sees the change in the history."
      >
        <input value={name} onInput={(event) => setName(event.currentTarget.value)} dir="auto" />
      </Field>
      <Failure message={check.failure} />
      {check.value && <Identity {...check.value} />}
    </Form>
  );
}
