// A version as a file that a stranger can check.

import { useState } from "preact/hooks";
import { download } from "../export/download";
import { closeDialog, Done } from "../parts/Dialog";
import { type Fields, Form } from "../parts/Form";
import { Name } from "../parts/Name";
import { post } from "../peer/client";
import type { Verified } from "../peer/types";
import { count } from "../words";
import type { Within } from "./Shell";

export function Evidence({ dossier, version }: Within & { version: number }) {
  const [verified, setVerified] = useState<Verified | null>(null);
  const name = `evidence-${dossier.id.slice(0, 8)}-${version}.tideline`;
  async function save({ later }: Fields) {
    const file = await dossier.get("evidence/{version}", { version, with_later_edits: !!later });
    setVerified(await post("verify", file));
    download(name, file);
  }
  if (!verified) {
    return (
      <Form action="Save the evidence file" submit={save} cancel={closeDialog}>
        <p>
          Anyone with Tideline can check this file, and see who signed each edit, on a computer that
          has never seen the dossier.
        </p>
        <p class="note warning">
          <strong>It contains the history of the whole dossier:</strong> every document and comment,
          with deleted and excluded text included. Give it only to someone who may read all of that.
        </p>
        <label class="choice">
          <input type="checkbox" name="later" />
          Include later edits, if this version cannot be proved without them
        </label>
      </Form>
    );
  }
  return (
    <>
      <p>
        Saved and checked: {count(verified.operations, "edit")}, of which{" "}
        {verified.excluded.toLocaleString("en")} excluded.
      </p>
      {verified.operations > version && (
        <p class="note warning">
          That is {count(verified.operations - version, "edit")} beyond the version that you chose.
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
        To check it elsewhere: <code>tideline verify {name}</code>
      </p>
      <Done />
    </>
  );
}
