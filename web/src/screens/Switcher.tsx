// Going to any dossier, document or exhibit by typing part of its name.

import { useEffect, useState } from "preact/hooks";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Failure } from "../parts/Form";
import { useAnswer, useRetries } from "../parts/hooks";
import { get } from "../peer/client";
import type { NamedPlace } from "../peer/types";
import { go, presentRoute } from "../route";

/** How soon the peer is asked again while it is still looking at some dossier. */
const LOOKING_MS = 200;

export function openSwitcher() {
  openDialog("Go to", <Switcher near={presentRoute().dossier} />);
}

/** Opens the switcher on Ctrl+O, until the result is called. */
export function listenForSwitcher(): () => void {
  const listener = (event: KeyboardEvent) => {
    const isShortcut = (event.ctrlKey || event.metaKey) && !event.altKey && event.key === "o";
    if (!isShortcut || document.querySelector("dialog[open]")) return;
    event.preventDefault();
    openSwitcher();
  };
  addEventListener("keydown", listener);
  return () => removeEventListener("keydown", listener);
}

function visit({ dossier, id, is_exhibit }: NamedPlace) {
  closeDialog();
  go({ dossier, page: is_exhibit ? "exhibits" : "write", document: id ?? undefined });
}

/** The places of the dossier that is `near` come first. */
function Switcher({ near }: { near?: string }) {
  const [{ typed, chosen, isEntered }, setState] = useState({
    typed: "",
    chosen: 0,
    isEntered: false,
  });
  const [tries, retryIf] = useRetries(LOOKING_MS);
  const { value, failure } = useAnswer(
    async () => ({ typed, ...(await get("places", { words: typed, near })) }),
    [typed, tries],
  );
  retryIf(value?.is_looking, value);
  const found = value?.listed ?? [];
  // Enter may be pressed before the answer to the last letter has come.
  useEffect(() => {
    if (isEntered && value?.typed === typed && found.length) visit(found[chosen] ?? found[0]);
  }, [isEntered, value]);
  function onKeyDown(event: KeyboardEvent) {
    if (event.isComposing) return;
    const step = { ArrowDown: 1, ArrowUp: found.length - 1 }[event.key];
    if (event.key === "Enter") setState((it) => ({ ...it, isEntered: true }));
    else if (step === undefined || !found.length) return;
    else setState((it) => ({ ...it, chosen: (it.chosen + step) % found.length }));
    event.preventDefault();
  }
  return (
    <div class="switcher">
      <input
        role="combobox"
        dir="auto"
        aria-label="Part of a name"
        placeholder="Part of a name, in any dossier"
        aria-expanded={found.length > 0}
        aria-controls="places"
        aria-activedescendant={found.length ? `place-${chosen}` : undefined}
        onInput={({ currentTarget }) =>
          setState({ typed: currentTarget.value, chosen: 0, isEntered: false })
        }
        onKeyDown={onKeyDown}
      />
      <ul id="places" role="listbox" aria-label="Dossiers, documents and exhibits">
        {found.map((place, index) => (
          <li
            id={`place-${index}`}
            role="option"
            aria-selected={index === chosen}
            onClick={() => visit(place)}
          >
            <bdi>{place.name}</bdi> <Whereabouts place={place} near={near} />
          </li>
        ))}
      </ul>
      {value && value.total > found.length && (
        <p class="soft">And {value.total - found.length} more: go on typing.</p>
      )}
      <Failure message={failure} />
      {value?.is_looking && <p class="soft">Still looking in some dossiers…</p>}
      {value && !value.is_looking && !found.length && <p class="soft">Nothing has such a name.</p>}
    </div>
  );
}

function Whereabouts({ place, near }: { place: NamedPlace; near?: string }) {
  if (!place.id) return <small>Dossier</small>;
  if (place.dossier === near) return place.is_exhibit ? <small>Exhibit</small> : null;
  return (
    <small>
      {place.is_exhibit ? "Exhibit in" : "In"} <bdi>{place.dossier_name}</bdi>
    </small>
  );
}
