// Adding a whole folder as exhibits, with its progress and a list of what was left out.

import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import { closeDialog, Done, openDialog } from "../parts/Dialog";
import { Field, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import type { Dossier } from "../peer/dossier";
import type { LeftOut } from "../peer/types";
import { go } from "../route";
import { count } from "../words";
import { sizeOf } from "./files";
import { chosen, type Found, plan, sendAll } from "./folders";
import { LeftAtHub } from "./LeftAtHub";

/** More of what was left out is listed on request. */
const LISTED_AT_FIRST = 100;
const AGAIN = "Add the same folder again to go on: nothing is added twice.";
const NOTHING = {
  files: 0,
  bytes: 0,
  attached: 0,
  unchanged: 0,
  leftOut: [] as LeftOut[],
  caveat: "",
};

/** Asks first, as for single files. With nothing `dropped`, it asks for the folder too. */
export function addFolder(dossier: Dossier, dropped?: Promise<Found[]>) {
  openDialog("Add a folder", <AddFolder dossier={dossier} dropped={dropped} />);
}

function AddFolder({ dossier, dropped }: { dossier: Dossier; dropped?: Promise<Found[]> }) {
  const [picked, setPicked] = useState<Found[]>();
  const found = useAnswer(async () => dropped, []).value ?? picked;
  const [takesHidden, setTakesHidden] = useState(false);
  const { files, leftOut, hasHidden } = useMemo(
    () => plan(found ?? [], takesHidden),
    [found, takesHidden],
  );
  const bytes = useMemo(() => files.reduce((sum, [, { size }]) => sum + size, 0), [files]);
  const [sent, setSent] = useState<typeof NOTHING>();
  const [isOver, setOver] = useState(false);
  // The dialog can be left by Cancel, by Escape, or for another dialog.
  const stopping = useMemo(() => new AbortController(), []);
  useLayoutEffect(() => () => stopping.abort(), []);
  async function add() {
    let all = NOTHING;
    setSent(all);
    const sending = sendAll(dossier, files, stopping.signal, (more, files, bytes) => {
      all = {
        files: all.files + files,
        bytes: all.bytes + bytes,
        attached: all.attached + more.attached,
        unchanged: all.unchanged + more.unchanged,
        leftOut: all.leftOut.concat(more.left_out),
        caveat: more.caveat ?? all.caveat,
      };
      setSent(all);
    });
    const failure = await sending.catch(({ message }: Error) => message);
    const soFar = `At least ${count(all.attached, "file")} had been added, and shared.`;
    if (stopping.signal.aborted) {
      dossier.notices.message.value = `You cancelled adding a folder. ${soFar} ${AGAIN}`;
    } else if (failure) {
      setSent(undefined);
      throw new Error(`${failure} ${all.attached ? soFar : ""} ${AGAIN}`);
    } else {
      setOver(true);
      go({ dossier: dossier.id, page: "exhibits" });
    }
  }
  if (sent && isOver)
    return (
      <>
        <p role="status">
          Added {count(sent.attached, "file")}.{" "}
          {sent.unchanged > 0 && `${count(sent.unchanged, "file")} had been added before.`}{" "}
          {sent.caveat}
        </p>
        <Omissions heading="Left out" all={[...sent.leftOut, ...leftOut]} isOpen />
        <LeftAtHub dossier={dossier} />
        <Done />
      </>
    );
  return (
    <Form action="Add" submit={add} cancel={closeDialog} isDisabled={!files.length}>
      {!dropped && (
        <Field label="A folder, with all that is in it">
          <input
            type="file"
            ref={(input) => input?.setAttribute("webkitdirectory", "")}
            disabled={!!sent}
            onChange={({ currentTarget }) => setPicked(chosen(currentTarget.files!))}
          />
        </Field>
      )}
      {dropped && !found && <p role="status">Looking through it…</p>}
      {found && (
        <p>
          {count(files.length, "file")}, {sizeOf(bytes)} in all. Each keeps its path.
        </p>
      )}
      <Omissions heading="To be left out" all={leftOut} />
      {hasHidden && (
        <label>
          <input
            type="checkbox"
            checked={takesHidden}
            disabled={!!sent}
            onChange={() => setTakesHidden(!takesHidden)}
          />{" "}
          Add hidden files too
        </label>
      )}
      {sent && (
        <p role="status">
          {sent.files.toLocaleString("en")} of {count(files.length, "file")} done…
          <progress
            aria-label="Adding"
            value={sent.bytes + sent.files}
            max={bytes + files.length}
          />
        </p>
      )}
      <p class="soft">
        Everyone in this dossier will be able to read them, exactly as they are: with the place in a
        photograph, or the author of a PDF.
      </p>
    </Form>
  );
}

function Omissions({
  heading,
  all,
  isOpen,
}: {
  heading: string;
  all: LeftOut[];
  isOpen?: boolean;
}) {
  const [limit, setLimit] = useState(LISTED_AT_FIRST);
  if (!all.length) return null;
  return (
    <details open={isOpen}>
      <summary>
        {heading}: {all.length.toLocaleString("en")}
      </summary>
      <ul class="rows omissions" aria-label={heading} tabIndex={0}>
        {all.slice(0, limit).map(({ name, why }) => (
          <li>
            <div>
              <bdi>{name}</bdi>
              <small>Because {why}.</small>
            </div>
          </li>
        ))}
      </ul>
      {all.length > limit && (
        <button type="button" onClick={() => setLimit(3 * limit)}>
          Show more
        </button>
      )}
    </details>
  );
}
