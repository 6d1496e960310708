// Choosing a version of the dossier, naming the present one, and restoring a document to one.

import { useState } from "preact/hooks";
import { closeDialog } from "../parts/Dialog";
import { Failure, Field, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import type { NamedVersion, Position } from "../peer/types";
import { claimedTime, nameOf } from "../words";
import { Hunks } from "./Hunks";
import type { Within } from "./Shell";

/** A place on the slider, as how many edits this computer then held, or the id of a named version. */
export type Choice = number | string;

interface Choosing extends Within {
  label: string;
  value: Choice;
  latest: number;
  choose(value: Choice): void;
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
              {named.some((other) => other.name === name && other.id !== id) &&
                ` (${nameOf(author)}, ${id.slice(0, 6)})`}
            </option>
          ))}
        </select>
      ) : (
        <small>{place}</small>
      )}
    </div>
  );
}

interface Naming extends Within {
  position: Position;
  done(id: string): void;
}

export function NameVersion({ dossier, position, done }: Naming) {
  return (
    <Form
      action="Name it"
      submit={({ name }) =>
        dossier
          .post("versions", { label: { name: name.trim(), ...position } })
          .then(({ op }) => done(op))
          .then(closeDialog)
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

interface Restoring extends Within {
  document: string;
  version: string;
  /** The latest version that the history shows. */
  latest: string;
}

/** Restoring undoes all that came later, so this first shows what has arrived since `latest`. */
export function RestoreVersion({ dossier, document, version, latest }: Restoring) {
  const [failures, setFailures] = useState(0);
  const { value, failure } = useAnswer(async () => {
    const { version: to } = await dossier.position();
    const route = "history/{document}/{from}/{to}";
    const isGone = !dossier.document(document);
    return { to, news: isGone ? null : await dossier.get(route, { document, from: latest, to }) };
  }, [failures]);
  async function restore() {
    try {
      await dossier.post("versions", { restore: { document, version, seen: value?.to ?? latest } });
    } catch (problem) {
      setFailures(failures + 1);
      throw problem;
    }
    closeDialog();
    location.href = dossier.link("write", { document });
  }
  const news = value?.news;
  return (
    <Form action="Restore" submit={restore} cancel={closeDialog}>
      <p>
        This document will read as it did then, for everyone. Whatever comes back is signed by you,
        even if it was excluded since. Its deleted pictures come back too, unless nobody is known to
        hold them. Later versions stay in the history.
      </p>
      <Failure message={failure} />
      {news && news.hunks.length + news.reformatted.length > 0 && (
        <section class="changes" aria-label="Changes since you opened the history">
          <p class="note warning">
            These changes were made after you opened the history. Restoring undoes them too.
            {news.is_cut_short && " There are more than can be shown here."}
          </p>
          <Hunks dossier={dossier} comparison={news} isBackward={false} />
        </section>
      )}
    </Form>
  );
}
