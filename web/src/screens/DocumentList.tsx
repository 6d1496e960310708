// The documents down the side, in folders. A folder is only the part of a name before a slash, so
// two people who file things while apart cannot conflict.

import type { ComponentChildren } from "preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import type { Dossier } from "../peer/dossier";
import type { Document } from "../peer/types";
import { route } from "../route";
import { isLeftIn } from "../text/leftovers";

/** A slash between two digits is part of a date or a reference. */
const SEPARATOR = /(?<=[^\d/])\/(?=[^/])|(?<=\d)\/(?=[^\d/])/;
const DEEPEST = 5;
/** In a list of at most so many, every folder begins open. */
const SHORT_LIST = 30;

/** A document, with what is left of its name inside the folder that is being drawn. */
type Entry = { document: Document; rest: string };

interface Props {
  dossier: Dossier;
  entries: Entry[];
  label: string;
  depth: number;
  isShort: boolean;
}

export function DocumentList(props: { dossier: Dossier; documents: Document[]; label: string }) {
  const { documents } = props;
  const entries = useMemo(
    () => documents.map((document) => ({ document, rest: document.name })),
    [documents],
  );
  return <Level {...props} entries={entries} depth={0} isShort={entries.length <= SHORT_LIST} />;
}

function Level(props: Props) {
  const { dossier, entries, label, depth } = props;
  const { folders, loose } = useMemo(() => file(entries, depth), [entries]);
  const { page, document: current } = route.value;
  const unread = new Set(dossier.unread.value?.documents.map(({ id }) => id));
  const unsettled = new Set(dossier.collisions.value.map(({ document }) => document));
  const alike = new Set(
    entries.flatMap(({ document }) => (document.has_lookalike ? document.id : [])),
  );
  const marks = (ids: string[]) => (
    <>
      {ids.some((id) => unsettled.has(id)) && <small class="badge warning">to settle</small>}
      {ids.some((id) => alike.has(id)) && (
        <small class="badge warning" title="Its name looks like that of another document">
          look-alike
        </small>
      )}
      {ids.some((id) => id !== current && isLeftIn(id)) && (
        <small class="badge warning" title="Kept in this browser until Tideline can save it">
          unsaved
        </small>
      )}
    </>
  );
  return (
    <ul aria-label={label}>
      {[...folders].map(([name, inside]) => {
        const ids = inside.map(({ document }) => document.id);
        return (
          <Folder
            key={name}
            {...props}
            entries={inside}
            label={name}
            isUnread={ids.some((id) => unread.has(id))}
            marks={marks(ids)}
          />
        );
      })}
      {loose.map(({ document: { id }, rest }) => (
        <li key={id}>
          <a
            href={dossier.link("write", { document: id })}
            class={unread.has(id) ? "unread" : undefined}
            title={unread.has(id) ? "Changed since you last looked" : undefined}
            aria-current={id === current && (page === "write" || page === "history") && "page"}
          >
            <bdi>{rest}</bdi>
            {marks([id])}
          </a>
        </li>
      ))}
    </ul>
  );
}

/** While it is closed, it shows the marks of all that is inside. */
function Folder({
  isUnread,
  marks,
  ...props
}: Props & { isUnread: boolean; marks: ComponentChildren }) {
  const current = route.value.document;
  const hasCurrent = props.entries.some(({ document }) => document.id === current);
  const [isOpen, setOpen] = useState(props.isShort || hasCurrent);
  useEffect(() => void (hasCurrent && setOpen(true)), [hasCurrent, current]);
  return (
    <li class="folder">
      <button
        class={`quiet ${isUnread && !isOpen ? "unread" : ""}`}
        aria-expanded={isOpen}
        onClick={() => setOpen(!isOpen)}
      >
        <bdi>{props.label}</bdi>
        {!isOpen && marks}
      </button>
      {isOpen && <Level {...props} depth={props.depth + 1} />}
    </li>
  );
}

/** Sorts entries into the folders that their names begin with, keeping their order. */
function file(entries: Entry[], depth: number) {
  const [folders, loose] = [new Map<string, Entry[]>(), [] as Entry[]];
  for (const entry of entries) {
    const at = depth < DEEPEST ? entry.rest.search(SEPARATOR) : -1;
    if (at < 0) {
      loose.push(entry);
      continue;
    }
    const name = entry.rest.slice(0, at);
    if (!folders.has(name)) folders.set(name, []);
    folders.get(name)!.push({ ...entry, rest: entry.rest.slice(at + 1) });
  }
  return { folders, loose };
}
