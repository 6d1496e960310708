// Choosing a version of the dossier, naming the present one, and restoring a document to one.

import { closeDialog } from "../parts/Dialog";
import { Field, Form } from "../parts/Form";
import type { NamedVersion } from "../peer/types";
import { claimedTime, nameOf } from "../words";
import type { Within } from "./Shell";

/** How many edits this computer then held, or the id of a named version. */
export type Version = number | string;

interface Choosing extends Within {
  label: string;
  value: Version;
  latest: number;
  choose(value: Version): void;
}

/** A slider through every version that this computer has held, and a list of the named ones. */
export function VersionChoice({ dossier, label, value, latest, choose }: Choosing) {
  const [named, isNamed] = [dossier.versions.value, typeof value === "string"];
  const place = value === latest ? "latest" : `edit ${value.toLocaleString("en")}`;
  return (
    <div class="version-choice">
      <span>{label}</span>
      <input
        type="range"
        min={1}
        max={latest}
        value={isNamed ? named.find(({ id }) => id === value)?.operations : value}
        aria-label={label}
        onInput={({ currentTarget }) => choose(currentTarget.valueAsNumber)}
      />
      {named.length > 0 ? (
        <select
          aria-label={`${label}, by name`}
          value={isNamed ? value : ""}
          onChange={({ currentTarget }) => choose(currentTarget.value || latest)}
        >
          <option value="">{isNamed ? "latest" : place}</option>
          {named.map(({ id, name, author, claimed_at_s }) => (
            <option value={id} title={`${nameOf(author)}, ${claimedTime(claimed_at_s)}`}>
              {name}
            </option>
          ))}
        </select>
      ) : (
        <small>{place}</small>
      )}
    </div>
  );
}

export function NameVersion({ dossier, operations }: Within & { operations: number }) {
  return (
    <Form
      action="Name it"
      submit={({ name }) =>
        dossier.post("versions", { label: { name: name.trim(), operations } }).then(closeDialog)
      }
      cancel={closeDialog}
    >
      <Field label="Name" hint="Everyone can then read every document exactly as you see it now.">
        <input name="name" dir="auto" placeholder="As sent to counsel" required />
      </Field>
    </Form>
  );
}

interface Unnaming extends Within {
  named: NamedVersion;
  done(): void;
}

export function UnnameVersion({ dossier, named, done }: Unnaming) {
  const submit = () => dossier.post("versions", { unname: named.id }).then(done).then(closeDialog);
  return (
    <Form action="Remove the name" submit={submit} cancel={closeDialog} isGrave>
      <p>
        Everyone will lose the name “<bdi>{named.name}</bdi>”, and with it the way to choose this
        version as evidence. Files that were already saved still verify.
      </p>
    </Form>
  );
}

export function RestoreVersion({
  dossier,
  document,
  version,
}: Within & { document: string; version: Version }) {
  async function restore() {
    await dossier.post("versions", { restore: { document, version: `${version}` } });
    closeDialog();
    location.href = dossier.link("write", { document });
  }
  return (
    <Form action="Restore" submit={restore} cancel={closeDialog}>
      <p>
        This document will read as it did then, for everyone. Whatever comes back is signed by you,
        even if it was excluded since. Later versions stay in the history.
      </p>
    </Form>
  );
}
