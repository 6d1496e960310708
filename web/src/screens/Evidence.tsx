// A version as a file that a stranger can check.

import { useState } from "preact/hooks";
import { download } from "../export/download";
import { closeDialog, Done } from "../parts/Dialog";
import { Field, type Fields, Form } from "../parts/Form";
import { Name } from "../parts/Name";
import { post } from "../peer/client";
import type { Position, Verified } from "../peer/types";
import { count } from "../words";
import type { Within } from "./Shell";

/** Most file systems allow 255 bytes, and a letter can take four. */
const NAME_LETTERS = 50;

/** Offers the versions that are on screen, beginning with one that has a name. */
export function Evidence({ dossier, versions }: Within & { versions: Position[] }) {
  const all = dossier.versions.value;
  const withNames = versions.flatMap((shown) => [
    // The naming of the latest version is itself the last edit that the history shows.
    ...all
      .filter(
        ({ operations }) =>
          operations === shown.operations && !all.some(({ id }) => id === shown.version),
      )
      .map(({ id, operations }) => ({ version: id, operations })),
    shown,
  ]);
  const choices = [...new Map(withNames.map((it) => [it.version, it.operations]))].map(
    ([version, operations]) => {
      const named = all.find(({ id }) => id === version);
      const title = named ? `“${named.name}”` : `edit ${operations.toLocaleString("en")}`;
      return { version, operations, named, title };
    },
  );
  const [picked, pick] = useState<string>();
  const chosen =
    choices.find((it) => it.version === picked) ?? choices.find(({ named }) => named) ?? choices[0];
  const [verified, setVerified] = useState<Verified | null>(null);
  const { version, operations, named, title } = chosen;
  // The name is a colleague's, and goes into a command that the user may paste.
  const words = named?.name.match(/[\p{L}\p{M}\p{N}]+/gu)?.join("-") ?? `${operations}`;
  const name = `evidence-${dossier.id.slice(0, 8)}-${[...words].slice(0, NAME_LETTERS).join("")}.tideline`;
  const [hasPassword, setHasPassword] = useState(false);
  async function save({ later, passwords }: Fields) {
    const query = { version, with_later_edits: !!later, with_hub_passwords: !!passwords };
    const file = await dossier.get("evidence/{version}", query).catch((problem: Error) => {
      if (problem.message.includes("password of the hub")) setHasPassword(true);
      throw problem;
    });
    setVerified(await post("verify", file));
    download(name, file);
  }
  if (!verified) {
    return (
      <Form action="Save the evidence file" submit={save} cancel={closeDialog}>
        {choices.length > 1 && (
          <Field label="Version">
            <select
              onChange={({ currentTarget }) => pick(choices[currentTarget.selectedIndex].version)}
            >
              {choices.map((choice) => (
                <option selected={choice === chosen}>{choice.title}</option>
              ))}
            </select>
          </Field>
        )}
        <p>
          The file will be of {named ? "the version" : "an unnamed version, as at"}{" "}
          <strong>
            <bdi>{title}</bdi>
          </strong>
          .
        </p>
        <p>
          Anyone with Tideline can check this file, and see who signed each edit, on a computer that
          has never seen the dossier.
        </p>
        <p class="note warning">
          <strong>It contains the history of the whole dossier up to then:</strong> every document
          and comment, with deleted and excluded text included. Give it only to someone who may read
          all of that.
        </p>
        <p>It names the exhibits, but does not contain their files or any picture.</p>
        <label class="choice">
          <input type="checkbox" name="later" />
          Include later edits, if this version cannot be proved without them
        </label>
        {hasPassword && (
          <label class="choice">
            <input type="checkbox" name="passwords" />
            Include the hub’s password, with which the reader could use that hub
          </label>
        )}
      </Form>
    );
  }
  const others = named
    ? verified.versions.find(({ id }) => id === version)?.others
    : verified.operations - operations;
  return (
    <>
      <p>
        Saved and checked: <bdi>{title}</bdi>, with {count(verified.operations, "edit")}, of which{" "}
        {verified.excluded.toLocaleString("en")} excluded.
      </p>
      {others !== 0 && (
        <p class="note warning">
          It holds {others ? count(others, "edit") : "edits"} beyond the version that you chose.
        </p>
      )}
      <ul class="consequences">
        {verified.authors.map(({ person, operations }) => (
          <li>
            <Name person={person} withKey /> signed {count(operations, "edit")}
          </li>
        ))}
      </ul>
      <p class="soft">The file does not prove {verified.unproven.join("; nor ")}.</p>
      <p class="soft">
        To check it elsewhere: <code>tideline verify {name}</code>. To read it there:{" "}
        <code>tideline bundle read {name}</code>
      </p>
      <Done />
    </>
  );
}
