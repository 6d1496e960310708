// What an admin or a clerk does for many dossiers at once.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { download } from "../export/download";
import { closeDialog, Done, openDialog } from "../parts/Dialog";
import { Fingerprint } from "../parts/Fingerprint";
import { Failure, Field, type Fields, Form } from "../parts/Form";
import { useAction, useAnswer } from "../parts/hooks";
import { get, post } from "../peer/client";
import type { Offboarded, Receipt, SeatState, Stewardship, Summary } from "../peer/types";
import { count, STANDINGS } from "../words";
import { AdmitCard, STATES } from "./Devices";
import { Onboarding, textOf } from "./Onboarding";

const SEATS_SHOWN = 200;

export function CooperativeSection({ dossiers }: { dossiers: Summary[] }) {
  const [changes, setChanges] = useState(0);
  const { value: steward } = useAnswer(() => get("steward"), [changes]);
  const { failure, run } = useAction();
  if (!steward) return null;
  const changed = () => setChanges((changes) => changes + 1);
  const own = dossiers.filter(({ role, moved_to }) => role === "admin" && !moved_to);
  const offer = (title: string, content: ComponentChildren) => (
    <button onClick={() => openDialog(title, content)}>{title}…</button>
  );
  return (
    <section aria-label="Your cooperative">
      <h2>Your cooperative</h2>
      {(own.length > 0 || steward.on) && (
        <label class="choice">
          <input
            type="checkbox"
            defaultChecked={steward.on}
            key={`${steward.on} ${failure}`}
            onChange={({ currentTarget: { checked } }) =>
              run(() => post("steward", { on: checked }).then(changed))
            }
          />
          <span>
            Be a steward
            <small>
              Wherever you are an admin, Tideline removes a key by itself once its owner reports it
              lost{steward.clerks.length > 0 && ", or two clerks say that she has left"}. It never
              lets anyone in.
            </small>
          </span>
        </label>
      )}
      <Failure message={failure} />
      {steward.clerks.length > 0 && (
        <p class="soft">
          You heed {count(steward.clerks.length, "clerk")} and{" "}
          {count(steward.offices.length, "office")}.
          {steward.on && " Your offices are told which keys are in the dossiers that you run."}
        </p>
      )}
      <div class="buttons start">
        {own.length > 0 && offer("Let in a team", <Onboarding dossiers={own} />)}
        {own.length > 0 && offer("Add a colleague’s computers", <AdmitCard />)}
        {steward.is_clerk && offer("Remove a leaver", <Offboarding />)}
        {dossiers.length > 0 && offer("Who is where", <Seats />)}
        {offer("Clerks and offices", <Clerks steward={steward} own={own} changed={changed} />)}
      </div>
    </section>
  );
}

function Clerks(props: { steward: Stewardship; own: Summary[]; changed(): void }) {
  const { steward, own, changed } = props;
  async function submit(fields: Fields) {
    const isChosen = (fields.file as unknown as File).size > 0;
    const ids = own.map(({ id }) => id);
    await post("steward", {
      cooperative: isChosen ? (await textOf(fields, "file")).text : undefined,
      offices: fields.offices.split(/\s+/).filter(Boolean),
      list: ids.filter((id) => !fields[id]),
      unlist: ids.filter((id) => fields[id]),
    });
    changed();
    closeDialog();
  }
  return (
    <Form action="Save" submit={submit} cancel={closeDialog}>
      <Field
        label="The cooperative’s file"
        hint="Any two of the clerks in it can have a steward remove anyone, so get it from someone you trust."
      >
        <input name="file" type="file" accept=".json" required={!steward.clerks.length} />
      </Field>
      {steward.clerks.length > 0 && (
        <p class="soft">Clerks now: {steward.clerks.map((key) => key.slice(0, 8)).join(", ")}.</p>
      )}
      <Field
        label="Your bureau’s offices"
        hint="A key on each line. With none, you use all in the file."
      >
        <textarea
          name="offices"
          rows={2}
          spellcheck={false}
          defaultValue={steward.offices.join("\n")}
        />
      </Field>
      {own.length > 0 && (
        <fieldset class="stints">
          <legend>Tell no office of these, which reports will then miss</legend>
          {own.map(({ id, name }) => (
            <label class="choice" key={id}>
              <input type="checkbox" name={id} defaultChecked={steward.unlisted.includes(id)} />
              <bdi>{name}</bdi>
            </label>
          ))}
        </fieldset>
      )}
    </Form>
  );
}

function Offboarding() {
  const [who, setWho] = useState("");
  const [outcome, setOutcome] = useState<Offboarded>();
  const [hasSigned, setSigned] = useState(false);
  const ask = (who: string, report: boolean) => post("offboard", { who, report }).then(setOutcome);
  if (!outcome)
    return (
      <Form
        action="Continue"
        submit={({ who }) => ask(who, true).then(() => setWho(who))}
        cancel={closeDialog}
      >
        <Field label="Their card" hint="It is on the list of staff. One key will do too.">
          <textarea name="who" required rows={4} spellcheck={false} />
        </Field>
      </Form>
    );
  const { fingerprint, signatures, is_struck, done, silent, stewards_awaited, dossiers } = outcome;
  if (!is_struck && !hasSigned)
    return (
      <Form
        action="Sign that they have left"
        isGrave
        submit={() => ask(who, false).then(() => setSigned(true))}
        cancel={closeDialog}
      >
        <p>Check that this is the fingerprint of the person who is leaving:</p>
        <Fingerprint words={fingerprint} />
        <p>
          {count(signatures, "clerk")} signed so far. With two, stewards remove them from every
          dossier. That cannot be withdrawn.
        </p>
      </Form>
    );
  const places = worstOfEach(dossiers);
  const out = places.filter((it) => it.state === "final" && !it.other_keys.length).length;
  return (
    <Form action="Check again" submit={() => ask(who, true)} cancel={closeDialog} leave="Done">
      <p role="status" class={done ? "note" : "note warning"}>
        {done
          ? `Done. They are out of ${count(out, "dossier")} for good.`
          : is_struck
            ? `Not done. They are out of ${out} of ${count(places.length, "dossier")}.`
            : "Not done. A second clerk must sign."}
      </p>
      {silent.map((key) => (
        <p key={key} class="note warning">
          The office {key.slice(0, 8)} has not answered, or may have forgotten some dossiers.
        </p>
      ))}
      {stewards_awaited.length > 0 && (
        <p class="note warning">
          They may be in other dossiers. These stewards have yet to report on all of theirs:{" "}
          {stewards_awaited.map(({ name, key }, nth) => [
            nth > 0 && ", ",
            <bdi key={key}>{name}</bdi>,
          ])}
          .
        </p>
      )}
      <ul class="rows scrolling" aria-label="Dossiers" tabIndex={0}>
        {places.map(({ dossier, name, state, by, age_s, admins, other_keys }) => (
          <li key={dossier}>
            <div>
              <bdi>{name ?? `Dossier ${dossier.slice(0, 8)}`}</bdi>: {STATES[state]}
              <small>
                By the word of {by.slice(0, 8)}, {count(age_s, "second")} ago.
                {state !== "final" && ` Ask ${admins.map((key) => key.slice(0, 8)).join(" or ")}.`}
                {other_keys.length > 0 && ` They are also in as ${other_keys.join(" and ")}.`}
              </small>
            </div>
          </li>
        ))}
      </ul>
      <p class="soft">
        A dossier that has no steward, or that is unlisted, is not known here. Nor is a grant that
        has yet to reach a steward.
      </p>
    </Form>
  );
}

/** One receipt for each dossier, those that need attention first. */
function worstOfEach(receipts: Receipt[]): Receipt[] {
  const states = Object.keys(STATES) as SeatState[];
  const gravity = (it: Receipt) => 2 * states.indexOf(it.state) + Math.sign(it.other_keys.length);
  const mildestFirst = receipts.toSorted((one, other) => gravity(one) - gravity(other));
  const worst = new Map(mildestFirst.map((it) => [it.dossier, it]));
  return [...worst.values()].sort((one, other) => gravity(other) - gravity(one));
}

function Seats() {
  const [who, setWho] = useState("");
  const { value, failure } = useAnswer(() => get("audit"), []);
  const { run, failure: unsaved } = useAction();
  const seats = (value?.seats ?? []).filter(({ name, key }) =>
    `${name ?? ""} ${key}`.toLowerCase().includes(who),
  );
  const save = async () => download("Seats.csv", (await get("audit.csv")) as Blob);
  return (
    <>
      <input
        type="search"
        aria-label="Filter"
        placeholder="Filter by name or key"
        onInput={({ currentTarget }) => setWho(currentTarget.value.trim().toLowerCase())}
      />
      <Failure message={failure || unsaved} />
      <ul class="rows scrolling" aria-label="Seats" tabIndex={0}>
        {seats.slice(0, SEATS_SHOWN).map(({ dossier, title, name, key, role, is_struck }) => (
          <li key={dossier + key}>
            <div>
              <bdi>{name}</bdi> <code>{key.slice(0, 8)}</code>{" "}
              {is_struck && <span class="badge warning">Lost or left</span>}
              <small>
                {STANDINGS[role]} in <bdi>{title ?? `dossier ${dossier.slice(0, 8)}`}</bdi>
              </small>
            </div>
          </li>
        ))}
      </ul>
      <p class="soft">
        {count(seats.length, "key")} with a place.{" "}
        <button onClick={() => run(save)}>Save them all for a spreadsheet</button>
      </p>
      <Done />
    </>
  );
}
