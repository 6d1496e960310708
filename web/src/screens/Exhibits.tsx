// The dossier's files: which there are, where each one is, and a look at one.

import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { addFolder } from "../exhibits/AddingFolder";
import { addExhibits } from "../exhibits/Attaching";
import { contentOf, PREVIEW_BYTES, sizeOf, typeOfHeld } from "../exhibits/files";
import { Preview } from "../exhibits/Preview";
import { LeftAtHub } from "../exhibits/LeftAtHub";
import { Rows, Subtree, useBranch } from "../exhibits/Tree";
import { download } from "../export/download";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Failure, Field, type Fields, Form } from "../parts/Form";
import { useAction, useAnswer } from "../parts/hooks";
import { Menu } from "../parts/Menu";
import { Name } from "../parts/Name";
import type { Dossier } from "../peer/dossier";
import type { Branch, Exhibit, HubCopy } from "../peer/types";
import { count, listOf, nameOf } from "../words";
import type { Within } from "./Shell";

type OfExhibit = Within & { exhibit: Exhibit };

/** The list, or the one exhibit with this `id`. */
export function Exhibits({ dossier, id }: Within & { id?: string }) {
  const [filter, setFilter] = useState("");
  const list = <List dossier={dossier} filter={filter} setFilter={setFilter} isMissing={!!id} />;
  return id ? <Chosen key={id} dossier={dossier} id={id} otherwise={list} /> : list;
}

function Chosen({ dossier, id, otherwise }: Within & { id: string; otherwise: JSX.Element }) {
  const { value, failure } = useBranch(dossier, { exhibit: id });
  const chosen = value?.exhibits.find((exhibit) => exhibit.id === id);
  if (chosen) return <OneExhibit dossier={dossier} exhibit={chosen} />;
  return value ? (
    otherwise
  ) : (
    <div class="page">
      <Failure message={failure} />
    </div>
  );
}

type Filtering = { filter: string; setFilter(filter: string): void; isMissing: boolean };

function List({ dossier, filter, setFilter, isMissing }: Within & Filtering) {
  const { value, failure, showMore } = useBranch(dossier, {});
  const [showsDeleted, setShowsDeleted] = useState(false);
  const row = (exhibit: Exhibit, name: string) => (
    <>
      <div>
        <a href={dossier.link("exhibits", { document: exhibit.id })}>
          <bdi>{name}</bdi>
        </a>
        <Particulars dossier={dossier} exhibit={exhibit} />
      </div>
      <Choices dossier={dossier} exhibit={exhibit} />
    </>
  );
  return (
    <div class="page">
      <header>
        <h1>Exhibits</h1>
        {dossier.canEdit.value && (
          <div class="buttons">
            <button onClick={() => addFolder(dossier)}>Add a folder…</button>
            <button class="primary" onClick={() => addExhibits(dossier)}>
              Add files…
            </button>
          </div>
        )}
      </header>
      <Failure message={failure} />
      {isMissing && <p role="status">That exhibit has not arrived yet, or no longer counts.</p>}
      <LeftAtHub dossier={dossier} />
      {value?.total.files === 0 && (
        <p class="lead">PDFs, photographs and any other files that belong with the documents.</p>
      )}
      {(filter || (value?.total.files ?? 0) > 1) && (
        <input
          type="search"
          aria-label="Filter by name or folder"
          placeholder="Filter by name or folder"
          value={filter}
          onInput={({ currentTarget }) => setFilter(currentTarget.value)}
        />
      )}
      {filter.trim() ? (
        <Subtree dossier={dossier} row={row} part={{ filter }} label="Exhibits that match" />
      ) : (
        value && (
          <Rows dossier={dossier} row={row} branch={value} label="Exhibits" showMore={showMore} />
        )
      )}
      {value && <KeepAll dossier={dossier} top={value} />}
      {!!value?.deleted && (
        <details
          onToggle={({ currentTarget }) => setShowsDeleted(currentTarget.open)}
          open={showsDeleted}
        >
          <summary>{value.deleted} deleted</summary>
          {showsDeleted && (
            <Subtree
              dossier={dossier}
              row={row}
              part={{ deleted: true, filter }}
              label="Deleted exhibits"
            />
          )}
        </details>
      )}
    </div>
  );
}

const AT_HUB: Record<HubCopy, string> = {
  left: "Left at a hub. ",
  offered: "A hub says that it has it. ",
  unconfirmed: "It had reached a hub. ",
  due: "It has yet to reach a hub. ",
};

function Particulars({ dossier, exhibit }: Within & { exhibit: Exhibit }) {
  const { bytes, attached_by, here, holders, at_risk, deleted, damaged, fetched_bytes } = exhibit;
  const places = [...(here ? ["this laptop"] : []), ...holders.map((it) => `${nameOf(it)}’s`)];
  const whereabouts = places.length
    ? `On ${listOf(places)}${here ? "" : places.length > 1 ? " laptops" : " laptop"}.`
    : exhibit.at_hub
      ? "Not on this laptop."
      : "Not on this laptop, and nobody has said that they have it.";
  const peers = dossier.status.value?.peers ?? [];
  const away = holders.filter(({ key }) => !peers.some(({ person }) => person.key === key));
  return (
    <>
      <small>
        {sizeOf(bytes)}, from <Name person={attached_by} />. {whereabouts}{" "}
        {exhibit.at_hub && AT_HUB[exhibit.at_hub]}
        {away.length > 0 && `${listOf(away.map(nameOf))} may have freed it since last connected. `}
        {exhibit.has_lookalike && <span class="badge warning">Its name looks like another’s</span>}
        {damaged && <span class="badge warning">Damaged on this laptop</span>}
        {at_risk && !deleted && places.length > 0 && (
          <span class="badge warning">
            {exhibit.at_hub === "left"
              ? "No other lasting copy is known"
              : "No other copy is known"}
          </span>
        )}
      </small>
      {!here && typeof fetched_bytes === "number" && (
        <progress aria-label="Fetched so far" value={fetched_bytes} max={bytes} />
      )}
    </>
  );
}

function KeepAll({ dossier, top }: Within & { top: Branch }) {
  const { keeps_all: isOn, exhibits, total } = top;
  const { failure, run } = useAction();
  const [isChecked, setChecked] = useState(isOn);
  useEffect(() => setChecked(isOn), [isOn, failure]);
  const [missing, absent] = [total.bytes - total.bytes_here, exhibits.filter(({ here }) => !here)];
  const fetched = absent.reduce((sum, it) => sum + (it.fetched_bytes ?? 0), total.bytes_here);
  const connected = new Set(dossier.status.value?.peers.map(({ person }) => person.key));
  const isAtHand = ({ at_hub, fetched_bytes, holders }: Exhibit) =>
    at_hub === "offered" ||
    (connected.size > 0 && (fetched_bytes || holders.some(({ key }) => connected.has(key))));
  const prospect = absent.some(isAtHand)
    ? "The rest are being fetched."
    : absent.length < total.files - total.files_here
      ? "The rest are fetched whenever a colleague or a hub has them."
      : "Nothing is arriving, since nobody who has the rest is connected.";
  const isWhole = total.files_here === total.files;
  const progress = isWhole
    ? "All are here."
    : `${total.files_here.toLocaleString("en")} of ${count(total.files, "file")} here. ${prospect}`;
  function choose(keep_all: boolean) {
    setChecked(keep_all);
    run(() => dossier.post("exhibits", { keep_all }));
  }
  return (
    <div>
      <label>
        <input type="checkbox" checked={isChecked} onChange={() => choose(!isChecked)} /> Keep all
        of this dossier’s files on this laptop, for use offline
        {missing > 0 && <span class="soft"> ({sizeOf(missing)} more)</span>}
      </label>
      {isOn && total.files > 0 && (
        <p class="soft">
          {progress}{" "}
          {!isWhole && <progress aria-label="Kept so far" value={fetched} max={total.bytes} />}
        </p>
      )}
      <Failure message={failure} />
    </div>
  );
}

function OneExhibit({ dossier, exhibit }: OfExhibit) {
  const { id, name, bytes, here, deleted } = exhibit;
  const [attempt, setAttempt] = useState(0);
  const isShown = here || bytes <= PREVIEW_BYTES || attempt > 0;
  const shown = useAnswer(async () => {
    if (!isShown) return;
    // Fetching also checks every byte, which for a large file is left until a part is read.
    if (!here || bytes <= PREVIEW_BYTES || attempt > 0)
      await dossier.post("exhibits/{exhibit}/fetch", undefined, { exhibit: id });
    return typeOfHeld(dossier, id);
  }, [attempt, isShown]);
  const { isBusy, failure, run } = useAction();
  const hasFailed = !!shown.failure && !shown.isStale;
  const save = async () => download(name, await contentOf(dossier, id));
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
        <Particulars
          dossier={dossier}
          exhibit={hasFailed ? { ...exhibit, fetched_bytes: undefined } : exhibit}
        />
      </div>
      <Failure message={failure || (shown.isStale ? "" : shown.failure)} />
      <div class="buttons start">
        <button disabled={isBusy} onClick={() => run(save)}>
          Save a copy
        </button>
        {hasFailed && <button onClick={() => setAttempt(attempt + 1)}>Try again</button>}
        {!isShown && <button onClick={() => setAttempt(1)}>Fetch it to this laptop</button>}
      </div>
      {!isShown && <p class="soft">It is large, so it is fetched only if you ask.</p>}
      {isShown && shown.isStale && <p class="soft">{here ? "Opening…" : "Fetching…"}</p>}
      {shown.value && <Preview dossier={dossier} exhibit={exhibit} type={shown.value} />}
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
