// The exhibits as a tree of folders. Only what is open is asked for, so its size does not matter.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { Failure } from "../parts/Form";
import { useAction, useAnswer, useTicks } from "../parts/hooks";
import type { Dossier } from "../peer/dossier";
import type { Branch, Exhibit, ExhibitFolder } from "../peer/types";
import { count } from "../words";
import { sizeOf } from "./files";

/** How often a list is read again, for the progress of a fetch. */
const READ_MS = 700;
/** How often colleagues are asked which exhibits they hold. */
const ASK_MS = 10_000;
/** A flood of exhibits must not freeze the page. The peer shares these among authors. */
const LISTED_AT_FIRST = 200;

/** Each dossier's id with the path of a folder, so that it is still open after a look at a file. */
const opened = new Set<string>();

type Part = { folder?: string; filter?: string; deleted?: boolean; exhibit?: string };

/** One part of the tree, kept up to date. */
export function useBranch(dossier: Dossier, part: Part) {
  const [limit, setLimit] = useState(LISTED_AT_FIRST);
  const inputs = Object.values(part);
  useAnswer(
    () => dossier.get("exhibit-tree", { ...part, limit, ask: true }),
    [useTicks(ASK_MS), part.exhibit],
  );
  const answer = useAnswer(
    () => dossier.get("exhibit-tree", { ...part, limit }),
    [useTicks(READ_MS), limit, ...inputs],
  );
  return { ...answer, showMore: () => setLimit(3 * limit) };
}

interface Listing {
  dossier: Dossier;
  /** Draws a file under this name. */
  row(exhibit: Exhibit, name: string): ComponentChildren;
}

export function Rows(
  props: Listing & { branch: Branch; label: string; folder?: string; showMore(): void },
) {
  const { dossier, row, branch, label, folder = "", showMore } = props;
  return (
    <>
      <ul class="rows tree" aria-label={label}>
        {branch.folders.map((it) => (
          <Folder
            key={it.path}
            {...it}
            dossier={dossier}
            row={row}
            name={it.path.slice(folder.length, -1)}
          />
        ))}
        {branch.exhibits.map((it) => (
          <li key={it.id}>{row(it, it.name.slice(folder.length) || it.name)}</li>
        ))}
      </ul>
      {branch.more > 0 && (
        <p class="soft">
          {branch.more.toLocaleString("en")} not listed.{" "}
          <button onClick={showMore}>Show more</button>
        </p>
      )}
    </>
  );
}

/** A part of the tree that asks for itself. */
export function Subtree({ part, label, ...listing }: Listing & { part: Part; label: string }) {
  const { value, failure, showMore } = useBranch(listing.dossier, part);
  if (!value) return <Failure message={failure} />;
  if (part.filter && !value.total.files)
    return <p role="status">No name has all of those words.</p>;
  return (
    <Rows {...listing} branch={value} label={label} folder={part.folder} showMore={showMore} />
  );
}

function Folder({ path, total, name, ...listing }: Listing & ExhibitFolder & { name: string }) {
  const { dossier } = listing;
  const [isOpen, setOpen] = useState(opened.has(dossier.id + path));
  const { isBusy, failure, run } = useAction();
  const { files, bytes, files_here, bytes_here } = total;
  function toggle() {
    opened[isOpen ? "delete" : "add"](dossier.id + path);
    setOpen(!isOpen);
  }
  async function fetch() {
    const { left_out } = await dossier.post("fetch-exhibits", { folder: path });
    if (left_out.length)
      throw new Error(`${count(left_out.length, "file")} did not come: ${left_out[0].why}.`);
  }
  const here = files_here === files ? "All" : files_here ? files_here.toLocaleString("en") : "None";
  return (
    <li class="folder">
      <div>
        <button class="twig" aria-expanded={isOpen} onClick={toggle}>
          <bdi>{name}</bdi>
        </button>
        <small>
          {count(files, "file")}, {sizeOf(bytes)}. {here} on this laptop.
        </small>
        {isBusy && <progress aria-label="Fetched so far" value={bytes_here} max={bytes} />}
        <Failure message={failure} />
      </div>
      {files_here < files && (
        <button disabled={isBusy} aria-label={`Fetch ${path}`} onClick={() => run(fetch)}>
          Fetch
        </button>
      )}
      {isOpen && (
        <section>
          <Subtree {...listing} part={{ folder: path }} label={path} />
        </section>
      )}
    </li>
  );
}
