// Going to a document or an exhibit by typing part of its name.

import { useMemo, useState } from "preact/hooks";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Failure } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import type { Dossier } from "../peer/dossier";
import { go, type Page } from "../route";
import { fold, naturally } from "../words";

const LISTED = 12;

interface Place {
  page: Page;
  id: string;
  name: string;
}

export function openSwitcher(dossier: Dossier) {
  openDialog("Go to", <Switcher dossier={dossier} />);
}

/** Opens the switcher on Ctrl+O, until the result is called. */
export function listenForSwitcher(dossier: Dossier): () => void {
  const listener = (event: KeyboardEvent) => {
    const isShortcut = (event.ctrlKey || event.metaKey) && !event.altKey && event.key === "o";
    if (!isShortcut || document.querySelector("dialog[open]")) return;
    event.preventDefault();
    openSwitcher(dossier);
  };
  addEventListener("keydown", listener);
  return () => removeEventListener("keydown", listener);
}

function Switcher({ dossier }: { dossier: Dossier }) {
  const [{ typed, chosen }, setState] = useState({ typed: "", chosen: 0 });
  // The list at the side may be cut short, so all the names are fetched.
  const all = useAnswer(() => Promise.all([dossier.get("documents"), dossier.get("exhibits")]), []);
  const [documents, exhibits] = [
    all.value?.[0] ?? dossier.documents.value,
    all.value?.[1].exhibits,
  ];
  const places = useMemo(() => {
    const on = (page: Page, things: { id: string; name: string }[] = []) =>
      things
        .map(({ id, name }) => ({ page, id, name, folded: fold(name) }))
        .sort((one, other) => naturally(one.name, other.name));
    const listed = exhibits?.filter(({ deleted }) => !deleted);
    return [...on("write", documents ?? []), ...on("exhibits", listed)];
  }, [documents, exhibits]);
  const words = fold(typed).split(/\s+/);
  const fitting = places.filter(({ folded }) => words.every((it) => folded.includes(it)));
  const found = fitting.slice(0, LISTED);
  function visit({ page, id }: Place) {
    closeDialog();
    go({ dossier: dossier.id, page, document: id });
  }
  function onKeyDown(event: KeyboardEvent) {
    if (event.isComposing || !found.length) return;
    const step = { ArrowDown: 1, ArrowUp: found.length - 1 }[event.key];
    if (step !== undefined) setState({ typed, chosen: (chosen + step) % found.length });
    else if (event.key === "Enter") visit(found[chosen] ?? found[0]);
    else return;
    event.preventDefault();
  }
  return (
    <div class="switcher">
      <input
        role="combobox"
        dir="auto"
        aria-label="Part of a name"
        placeholder="Part of a name"
        aria-expanded={found.length > 0}
        aria-controls="places"
        aria-activedescendant={found.length ? `place-${chosen}` : undefined}
        onInput={({ currentTarget }) => setState({ typed: currentTarget.value, chosen: 0 })}
        onKeyDown={onKeyDown}
      />
      <ul id="places" role="listbox" aria-label="Documents and exhibits">
        {found.map((place, index) => (
          <li
            id={`place-${index}`}
            role="option"
            aria-selected={index === chosen}
            onClick={() => visit(place)}
          >
            <bdi>{place.name}</bdi> {place.page === "exhibits" && <small>Exhibit</small>}
          </li>
        ))}
      </ul>
      {fitting.length > LISTED && (
        <p class="soft">And {fitting.length - LISTED} more: go on typing.</p>
      )}
      <Failure message={all.failure} />
      {all.value && !found.length && <p class="soft">Nothing has such a name.</p>}
    </div>
  );
}
