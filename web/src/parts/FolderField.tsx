// Choosing a folder of this computer's. A browser tells a page no paths, so the peer lists them.

import { useState } from "preact/hooks";
import { post } from "../peer/client";
import { Field } from "./Form";
import { useAnswer } from "./hooks";

export function FolderField({ hint }: { hint: string }) {
  const [folder, setFolder] = useState("");
  const { value } = useAnswer(() => post("backup/places", { folder: folder || null }), [folder]);
  const button = (path: string, label: string) => (
    <li key={path}>
      <button type="button" class="quiet" onClick={() => setFolder(path)}>
        <bdi>{label}</bdi>
      </button>
    </li>
  );
  return (
    <>
      <Field label="Folder" hint={hint}>
        <input
          name="folder"
          required
          autocomplete="off"
          spellcheck={false}
          value={folder}
          onInput={(event) => setFolder(event.currentTarget.value)}
        />
      </Field>
      <ul class="folders" aria-label="Folders">
        {folder && button(value?.above ?? "", "‹ Up")}
        {value?.within.map((path) =>
          button(path, `${folder ? path.split(/[\\/]/).pop() : path} ›`),
        )}
      </ul>
    </>
  );
}
