// The two ways to come by a dossier: making one, and joining one.

import { useEffect, useRef, useState } from "preact/hooks";
import { closeDialog } from "../parts/Dialog";
import { Fingerprint, HowToCompare } from "../parts/Fingerprint";
import { Failure, Field, type Fields, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { get, post, Problem } from "../peer/client";
import type { Created, Person, Progress } from "../peer/types";
import { go } from "../route";
import { count, isKey } from "../words";
import { HubField } from "./Hubs";

const APPROVAL_PAUSE_MS = 1500;
const PROGRESS_PAUSE_MS = 200;

const TRUSTEE_COUNTS: [trustees: number, label: string, meaning: string][] = [
  [3, "Three", "The dossier survives one trustee losing their laptop or turning hostile."],
  [5, "Five", "It survives two. Choose this for work that will go on for years."],
  [1, "Only me", "It survives none: whoever takes your laptop owns the dossier for good."],
];

function enter(dossier: string) {
  closeDialog();
  go({ dossier, page: "write" });
}

export function NewDossier({ me }: { me: Person }) {
  const [others, setOthers] = useState(2);
  const rows = Array.from({ length: others }, (_, index) => index);
  async function make(fields: Fields) {
    const named = rows.map((row) => ({
      who: fields[`key${row}`].trim(),
      name: fields[`name${row}`],
    }));
    const trustees = [me.key, ...named.map(({ who }) => who)];
    if (new Set(trustees.map((key) => key.toLowerCase())).size < trustees.length)
      throw new Error("Each trustee needs a key of their own.");
    const hubs = fields.hub.trim() ? [fields.hub] : [];
    const { dossier } = await post("dossiers", { name: fields.name, trustees, hubs });
    // The dossier exists now, and a name can be put right later.
    for (const naming of named)
      await post("dossiers/{dossier}/name", naming, { dossier }).catch(console.warn);
    enter(dossier);
  }
  return (
    <Form action="Make the dossier" submit={make} cancel={closeDialog}>
      <Field label="Name of the dossier">
        <input name="name" required dir="auto" />
      </Field>
      <HubField isRequired={false} />
      <h3>Trustees</h3>
      <p class="soft">
        If admins fall out, or an admin’s laptop is stolen, a majority of the trustees has the last
        word, even over you. They all become admins, and you will find their invitation under
        People. If too many of them are lost, the work must move to a new dossier.
      </p>
      <fieldset>
        <legend>How many</legend>
        {TRUSTEE_COUNTS.map(([trustees, label, meaning]) => (
          <label class="choice">
            <input
              type="radio"
              name="trustees"
              checked={trustees === others + 1}
              onChange={() => setOthers(trustees - 1)}
            />
            <span>
              {label} <small>{meaning}</small>
            </span>
          </label>
        ))}
      </fieldset>
      {rows.map((row) => (
        <OtherTrustee key={row} row={row} />
      ))}
    </Form>
  );
}

function OtherTrustee({ row }: { row: number }) {
  const [key, setKey] = useState("");
  const { value, failure } = useAnswer(
    async () => (isKey(key) ? get("fingerprints/{key}", { key }) : undefined),
    [key],
  );
  return (
    <div class="identity">
      <div class="pair">
        <Field label={`Trustee ${row + 2}: name`}>
          <input name={`name${row}`} required dir="auto" />
        </Field>
        <Field label={`Trustee ${row + 2}: key`}>
          <input
            name={`key${row}`}
            required
            spellcheck={false}
            onInput={(event) => setKey(event.currentTarget.value.trim().toLowerCase())}
          />
        </Field>
      </div>
      <Failure message={failure} />
      {value && <Fingerprint words={value.fingerprint} />}
      {value && <HowToCompare />}
    </div>
  );
}

export function Join({ fingerprint }: { fingerprint: string }) {
  const [waitingFor, setWaitingFor] = useState("");
  const isOpen = useRef(true);
  useEffect(() => () => void (isOpen.current = false), []);
  /** A link is asked about again and again, until it is approved or this dialog is closed. */
  async function ask(ticket: string): Promise<Created> {
    try {
      return await post("join", { ticket });
    } catch (problem) {
      if (!(problem instanceof Problem && problem.kind === "pending" && isOpen.current))
        throw problem;
      setWaitingFor(problem.message);
      await new Promise((wake) => setTimeout(wake, APPROVAL_PAUSE_MS));
      return ask(ticket);
    }
  }
  const [progress, setProgress] = useState<Progress | null>(null);
  async function join({ ticket }: Fields) {
    let isJoining = true;
    const poll = async () => {
      const progress = await get("progress");
      if (!isJoining) return;
      setProgress(progress);
      setTimeout(poll, PROGRESS_PAUSE_MS);
    };
    poll().catch(console.warn);
    const { dossier } = await ask(ticket.trim()).finally(() => {
      setWaitingFor("");
      isJoining = false;
      setProgress(null);
    });
    enter(dossier);
  }
  return (
    <Form action="Join" submit={join} cancel={closeDialog}>
      <Field
        label="Invitation"
        hint="Paste the link or the ticket that an admin sent you. A link may come with the rest of its message."
      >
        <textarea name="ticket" rows={4} required spellcheck={false} />
      </Field>
      {waitingFor && !progress?.done && (
        <>
          <p role="status">
            {waitingFor} To be sure that it is you, they will ask you to read out these words:
          </p>
          <Fingerprint words={fingerprint} />
        </>
      )}
      {progress && (!waitingFor || progress.done > 0) && (
        <label class="field" aria-live="polite">
          <span>
            {progress.done
              ? `Copied and checked ${count(progress.done, "edit")}…`
              : "Reaching a colleague…"}
          </span>
          {progress.total ? <progress value={progress.done} max={progress.total} /> : <progress />}
        </label>
      )}
    </Form>
  );
}
