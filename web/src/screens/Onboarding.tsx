// Letting a team from a spreadsheet into several dossiers, with one preview and one yes.

import { useState } from "preact/hooks";
import { closeDialog, Done } from "../parts/Dialog";
import { Failure, Field, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { Shareable } from "../parts/Shareable";
import { post } from "../peer/client";
import type { Onboard, Onboarded, Role, Summary } from "../peer/types";
import { count, STANDINGS } from "../words";

/** The text of a file that was chosen in a form, in whatever encoding a spreadsheet saved it. */
export async function textOf(form: Record<string, unknown>, field: string) {
  return post("decode", form[field] as File);
}

export function Onboarding({ dossiers }: { dossiers: Summary[] }) {
  const [request, setRequest] = useState<Onboard>();
  const [isGuess, setGuess] = useState(false);
  const [chosen, setChosen] = useState<string[]>([]);
  async function preview(fields: Record<string, string>) {
    const { text: staff, is_guess } = await textOf(fields, "staff");
    const [team, role] = [fields.team.trim() || undefined, fields.role as Role];
    const request = { staff, team, role, dossiers: chosen };
    // A bad row is named here, where the file can be chosen again.
    await post("onboard", request);
    setGuess(is_guess);
    setRequest(request);
  }
  const toggle = (id: string) =>
    setChosen(chosen.includes(id) ? chosen.filter((it) => it !== id) : [...chosen, id]);
  return request ? (
    <>
      {isGuess && (
        <p class="note warning">
          The file was read as Western European text. Check the accented letters of the names.
        </p>
      )}
      <Intake
        ask={(shown) => post("onboard", { ...request, shown })}
        action={`Let them in as ${request.role}s`}
        invites
      />
    </>
  ) : (
    <Form action="Preview" isDisabled={!chosen.length} submit={preview} cancel={closeDialog}>
      <Field label="List of staff" hint="A CSV file with the columns name, card and team.">
        <input name="staff" type="file" accept=".csv,.tsv,.txt" required />
      </Field>
      <Field label="Team" hint="Leave it empty for everyone on the list.">
        <input name="team" dir="auto" />
      </Field>
      <Field label="Role">
        <select name="role">
          <option value="editor">{STANDINGS.editor}</option>
          <option value="reader">{STANDINGS.reader}</option>
        </select>
      </Field>
      <fieldset class="stints">
        <legend>Dossiers</legend>
        {dossiers.map(({ id, name }) => (
          <label class="choice" key={id}>
            <input type="checkbox" checked={chosen.includes(id)} onChange={() => toggle(id)} />
            <bdi>{name}</bdi>
          </label>
        ))}
      </fieldset>
    </Form>
  );
}

interface Props {
  /** Previews the grants, or given a preview's outline, signs them. */
  ask(shown?: string): Promise<Onboarded>;
  action: string;
  /** Whether those who are let in are new, and so need an invitation. */
  invites?: boolean;
}

/** Shows who would be let in where, and signs just that. */
export function Intake({ ask, action, invites }: Props) {
  const [attempts, setAttempts] = useState(0);
  const { value: preview, failure, isStale } = useAnswer(() => ask(), [attempts]);
  const [done, setDone] = useState<Onboarded>();
  if (done || preview?.granted.length === 0)
    return (
      <>
        <p role="status">{done ? `${tally(done)} Signed and saved.` : "Nothing needs signing."}</p>
        <LeftOut {...(done ?? preview!)} />
        {invites && (
          <>
            <p class="soft">
              Send each of them this one invitation. They paste it under “Fetch all from a
              colleague” while your Tideline is running. It lets nobody else in.
            </p>
            <Shareable what="invitation" text={(done ?? preview!).invitation} />
          </>
        )}
        <Done />
      </>
    );
  const sign = () =>
    ask(preview!.outline).then(setDone, (problem) => {
      setAttempts(attempts + 1);
      throw problem;
    });
  return (
    <Form action={action} isDisabled={!preview || isStale} submit={sign} cancel={closeDialog}>
      <Failure message={failure} />
      {preview && (
        <>
          <p role="status">{tally(preview)}</p>
          <ul class="rows scrolling" aria-label="People" tabIndex={0}>
            {preview.people.map(({ name, fingerprint, keys }) => (
              <li key={fingerprint}>
                <div>
                  <bdi>{name}</bdi> · {count(keys, "key")}
                  <small translate={false}>{fingerprint}</small>
                </div>
              </li>
            ))}
          </ul>
          <LeftOut {...preview} />
        </>
      )}
    </Form>
  );
}

function tally({ people, granted, skipped }: Onboarded): string {
  const dossiers = new Set(granted.map(({ dossier }) => dossier)).size;
  const members = skipped.filter(({ is_member }) => is_member).length;
  const who = people.length === 1 ? "1 person" : `${people.length} people`;
  const already = members ? ` ${count(members, "place")} had been given already.` : "";
  return `${who} into ${count(dossiers, "dossier")}.${already}`;
}

function LeftOut({ skipped }: Onboarded) {
  const left = skipped.filter(({ is_member }) => !is_member);
  return left.length ? (
    <ul class="note warning scrolling" aria-label="Left out" tabIndex={0}>
      {left.map(({ dossier, title, name, why }) => (
        <li key={dossier + name}>
          <bdi>{name}</bdi> is left out of “<bdi>{title}</bdi>”, since {why}.
        </li>
      ))}
    </ul>
  ) : null;
}
