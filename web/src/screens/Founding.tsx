// The two ways to come by a dossier: making one, and joining one.

import { useState } from "preact/hooks";
import { closeDialog } from "../parts/Dialog";
import { Field, type Fields, Form } from "../parts/Form";
import { get, post } from "../peer/client";
import type { Person, Progress } from "../peer/types";
import { go } from "../route";
import { count } from "../words";

const PROGRESS_PAUSE_MS = 200;

function enter(dossier: string) {
  closeDialog();
  go({ dossier, page: "write" });
}

export function NewDossier({ me }: { me: Person }) {
  const [others, setOthers] = useState(0);
  const rows = Array.from({ length: others }, (_, index) => index);
  async function make(fields: Fields) {
    const named = rows.map((row) => ({
      who: fields[`key${row}`].trim(),
      name: fields[`name${row}`],
    }));
    const trustees = [me.key, ...named.map(({ who }) => who)];
    const { dossier } = await post("dossiers", { name: fields.name, trustees });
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
      <h3>Trustees</h3>
      <p class="soft">
        If admins fall out, or an admin’s laptop is stolen, a majority of the trustees has the last
        word, even over you. <strong>They can never be changed.</strong> For anything that matters,
        choose two colleagues besides yourself. They become admins too, and you will find their
        invitation under People.
      </p>
      {rows.map((row) => (
        <div class="pair">
          <Field label={`Trustee ${row + 2}: name`}>
            <input name={`name${row}`} required dir="auto" />
          </Field>
          <Field label={`Trustee ${row + 2}: key`}>
            <input name={`key${row}`} required spellcheck={false} />
          </Field>
        </div>
      ))}
      <div class="buttons start">
        <button type="button" onClick={() => setOthers(others + 1)}>
          Add a trustee
        </button>
        {others > 0 && (
          <button type="button" class="quiet" onClick={() => setOthers(others - 1)}>
            One fewer
          </button>
        )}
      </div>
      <p class="note" aria-live="polite">
        {describeQuorum(others + 1)}
      </p>
    </Form>
  );
}

function describeQuorum(trustees: number): string {
  if (trustees === 1) return "You are the only trustee. Whoever has your laptop has the last word.";
  if (trustees === 2)
    return "Both trustees must agree, so neither can be finally removed. Three is safer.";
  return `Any ${Math.floor(trustees / 2) + 1} of the ${trustees} trustees have the last word.`;
}

export function Join() {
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
    const { dossier } = await post("join", { ticket: ticket.trim() }).finally(() => {
      isJoining = false;
      setProgress(null);
    });
    enter(dossier);
  }
  return (
    <Form action="Join" submit={join} cancel={closeDialog}>
      <Field
        label="Invitation"
        hint="An admin makes one from your key. They, or another member, must be online while you join."
      >
        <textarea name="ticket" rows={4} required spellcheck={false} />
      </Field>
      {progress && (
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
