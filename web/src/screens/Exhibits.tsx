// The dossier's files: which there are, where each one is, and a look at one.

import { useEffect, useState } from "preact/hooks";
import { addExhibits } from "../exhibits/Attaching";
import { contentOf, PREVIEW_BYTES, sizeOf } from "../exhibits/files";
import { Preview } from "../exhibits/Preview";
import { download } from "../export/download";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Failure, Field, type Fields, Form } from "../parts/Form";
import { useAction, useAnswer, useTicks } from "../parts/hooks";
import { Menu } from "../parts/Menu";
import { Name } from "../parts/Name";
import type { Dossier } from "../peer/dossier";
import type { Exhibit } from "../peer/types";
import { route } from "../route";
import { count, listOf, nameOf, naturally } from "../words";
import type { Within } from "./Shell";

/** How often the list is read again, for the progress of a fetch. */
const READ_MS = 700;
/** How often colleagues are asked which exhibits they hold. */
const ASK_MS = 10_000;
/** A flood of exhibits must not freeze the page. The peer shares these among authors. */
const LISTED_AT_FIRST = 1000;

type OfExhibit = Within & { exhibit: Exhibit };

/** The list, or the one exhibit with this `id`. */
export function Exhibits({ dossier, id }: Within & { id?: string }) {
  const [limit, setLimit] = useState(LISTED_AT_FIRST);
  useAnswer(() => dossier.get("exhibits", { limit, ask: true }), [useTicks(ASK_MS)]);
  const { value, failure } = useAnswer(
    () => dossier.get("exhibits", { limit: id ? undefined : limit }),
    [useTicks(READ_MS), id, limit],
  );
  const chosen = value?.exhibits.find((exhibit) => exhibit.id === id);
  if (chosen) return <OneExhibit key={id} dossier={dossier} exhibit={chosen} />;
  const all = [...(value?.exhibits ?? [])].sort((a, b) => naturally(a.name, b.name));
  const [listed, deleted] = [false, true].map((is) => all.filter(({ deleted }) => deleted === is));
  return (
    <div class="page">
      <header>
        <h1>Exhibits</h1>
        {dossier.canEdit.value && (
          <button class="primary" onClick={() => addExhibits(dossier)}>
            Add files…
          </button>
        )}
      </header>
      <Failure message={failure} />
      {id && value && <p role="status">That exhibit has not arrived yet, or no longer counts.</p>}
      {value && !listed.length && (
        <p class="lead">PDFs, photographs and any other files that belong with the documents.</p>
      )}
      <Rows dossier={dossier} exhibits={listed} label="Exhibits" />
      {all.length >= limit && <button onClick={() => setLimit(3 * limit)}>Show more</button>}
      {value && (
        <KeepAll
          dossier={dossier}
          isOn={value.keeps_all}
          exhibits={listed}
          isPartial={all.length >= limit}
        />
      )}
      {deleted.length > 0 && (
        <details>
          <summary>{deleted.length} deleted</summary>
          <Rows dossier={dossier} exhibits={deleted} label="Deleted exhibits" />
        </details>
      )}
    </div>
  );
}

function Rows({ dossier, exhibits, label }: Within & { exhibits: Exhibit[]; label: string }) {
  return (
    <ul class="rows" aria-label={label}>
      {exhibits.map((exhibit) => (
        <li key={exhibit.id}>
          <div>
            <a href={dossier.link("exhibits", { document: exhibit.id })}>
              <bdi>{exhibit.name}</bdi>
            </a>
            <Particulars exhibit={exhibit} />
          </div>
          <Choices dossier={dossier} exhibit={exhibit} />
        </li>
      ))}
    </ul>
  );
}

function Particulars({ exhibit }: { exhibit: Exhibit }) {
  const { bytes, attached_by, here, holders, at_risk, deleted, damaged, fetched_bytes } = exhibit;
  const places = [...(here ? ["this laptop"] : []), ...holders.map((it) => `${nameOf(it)}’s`)];
  const whereabouts = places.length
    ? `On ${listOf(places)}${here ? "" : places.length > 1 ? " laptops" : " laptop"}.`
    : "Not on this laptop, and nobody has said that they have it.";
  return (
    <>
      <small>
        {sizeOf(bytes)}, from <Name person={attached_by} />. {whereabouts}{" "}
        {exhibit.has_lookalike && <span class="badge warning">Its name looks like another’s</span>}
        {damaged && <span class="badge warning">Damaged on this laptop</span>}
        {at_risk && !deleted && places.length > 0 && (
          <span class="badge warning">No other copy is known</span>
        )}
      </small>
      {!here && typeof fetched_bytes === "number" && (
        <progress aria-label="Fetched so far" value={fetched_bytes} max={bytes} />
      )}
    </>
  );
}

function KeepAll({
  dossier,
  isOn,
  exhibits,
  isPartial,
}: Within & { isOn: boolean; exhibits: Exhibit[]; isPartial: boolean }) {
  const { failure, run } = useAction();
  const [isChecked, setChecked] = useState(isOn);
  useEffect(() => setChecked(isOn), [isOn, failure]);
  const missing = exhibits.reduce((sum, { here, bytes }) => sum + (here ? 0 : bytes), 0);
  const absent = exhibits.filter(({ here }) => !here);
  const total = exhibits.reduce((sum, { bytes }) => sum + bytes, 0);
  const fetched = absent.reduce((sum, it) => sum + (it.fetched_bytes ?? 0), total - missing);
  const connected = new Set(dossier.status.value?.peers.map(({ person }) => person.key));
  const isArriving =
    connected.size > 0 &&
    absent.some((it) => it.fetched_bytes || it.holders.some(({ key }) => connected.has(key)));
  const progress = !absent.length
    ? `All ${isPartial ? "of those listed are" : "are"} here.`
    : `${exhibits.length - absent.length} of ${count(exhibits.length, "file")} here. ${isArriving ? "The rest are being fetched." : "Nothing is arriving, since nobody who has the rest is connected."}`;
  function choose(keep_all: boolean) {
    setChecked(keep_all);
    run(() => dossier.post("exhibits", { keep_all }));
  }
  return (
    <div>
      <label>
        <input type="checkbox" checked={isChecked} onChange={() => choose(!isChecked)} /> Keep all
        of this dossier’s files on this laptop, for use offline
        {missing > 0 && (
          <span class="soft">
            {" "}
            ({isPartial && "at least "}
            {sizeOf(missing)} more)
          </span>
        )}
      </label>
      {isOn && exhibits.length > 0 && (
        <p class="soft">
          {progress}{" "}
          {absent.length > 0 && <progress aria-label="Kept so far" value={fetched} max={total} />}
        </p>
      )}
      <Failure message={failure} />
    </div>
  );
}

function OneExhibit({ dossier, exhibit }: OfExhibit) {
  const { id, name, bytes, here, deleted } = exhibit;
  const isShown = bytes <= PREVIEW_BYTES;
  const [attempt, setAttempt] = useState(0);
  const shown = useAnswer(async () => (isShown ? contentOf(dossier, id) : undefined), [attempt]);
  const { isBusy, failure, run } = useAction();
  const fetch = () => dossier.post("exhibits/{exhibit}/fetch", undefined, { exhibit: id });
  const hasFailed = !!shown.failure && !shown.isStale;
  const save = async () => download(name, shown.value ?? (await contentOf(dossier, id)));
  return (
    <div class="page exhibit">
      <a href={dossier.link("exhibits")}>‹ All exhibits</a>
      <header>
        <h1>
          <bdi>{name}</bdi>
        </h1>
        <Choices dossier={dossier} exhibit={exhibit} />
      </header>
      <div>
        {deleted && <p>This exhibit has been deleted.</p>}
        {/* The list is slow to drop the bar of a fetch that has failed, which would then move the buttons. */}
        <Particulars exhibit={hasFailed ? { ...exhibit, fetched_bytes: undefined } : exhibit} />
      </div>
      <Failure message={failure || (shown.isStale ? "" : shown.failure)} />
      <div class="buttons start">
        <button disabled={isBusy} onClick={() => run(save)}>
          Save a copy
        </button>
        {hasFailed && <button onClick={() => setAttempt(attempt + 1)}>Try again</button>}
        {!isShown && !here && (
          <button disabled={isBusy} onClick={() => run(fetch)}>
            Fetch it to this laptop
          </button>
        )}
      </div>
      {!isShown && <p class="soft">It is too large to show here.</p>}
      {isShown && shown.isStale && <p class="soft">{here ? "Opening…" : "Fetching…"}</p>}
      {shown.value && <Preview content={shown.value} name={name} page={route.value.at} />}
    </div>
  );
}

function Choices({ dossier, exhibit }: OfExhibit) {
  const { id, name, here, deleted } = exhibit;
  const canEdit = dossier.canEdit.value;
  const tell = ({ message }: Error) => (dossier.notices.message.value = message);
  const change = (body: { undelete: string } | { free: string }) => () =>
    dossier.post("exhibits", body).catch(tell);
  const copyLink = () =>
    navigator.clipboard.writeText(dossier.link("exhibits", { document: id })).catch(tell);
  return (
    <Menu
      label="Manage"
      description={`Manage ${name}`}
      choices={[
        ["Copy a link for the text", copyLink],
        canEdit && !deleted && ["Rename…", () => rename(dossier, exhibit)],
        here && ["Free its space on this laptop", change({ free: id })],
        canEdit && !deleted && ["Delete…", () => remove(dossier, exhibit)],
        canEdit && deleted && ["Undelete", change({ undelete: id })],
      ]}
    />
  );
}

function rename(dossier: Dossier, { id, name }: Exhibit) {
  const submit = ({ name }: Fields) =>
    dossier.post("exhibits", { rename: { exhibit: id, name } }).then(closeDialog);
  openDialog(
    "Rename the exhibit",
    <Form action="Rename" submit={submit} cancel={closeDialog}>
      <Field label="Name of the exhibit">
        <input name="name" defaultValue={name} required dir="auto" />
      </Field>
    </Form>,
  );
}

function remove(dossier: Dossier, { id, name }: Exhibit) {
  const submit = () => dossier.post("exhibits", { delete: id }).then(closeDialog);
  openDialog(
    "Delete the exhibit",
    <Form action="Delete" isGrave submit={submit} cancel={closeDialog}>
      <p>
        “<bdi>{name}</bdi>” will leave everyone’s list. It stays on the laptops that have it, where
        any member can still read it, and any editor can bring it back.
      </p>
    </Form>,
  );
}
