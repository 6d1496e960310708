// Choosing the clause that a reference is to lead to.

import type { Editor } from "../editor/editor";
import { insertReference, targetsIn } from "../editor/references";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Field, type Fields, Form } from "../parts/Form";
import { shorten } from "../words";

const QUOTED_CHARS = 70;
const LISTED_ROWS = 12;

export function askForReference(editor: Editor) {
  const targets = targetsIn(editor.state!);
  async function submit({ clause }: Fields) {
    closeDialog();
    editor.run(insertReference(targets[Number(clause)]));
  }
  openDialog(
    "Refer to a clause",
    targets.length ? (
      <Form action="Insert" submit={submit} cancel={closeDialog}>
        <Field
          label="Clause"
          hint="Its number stays right when clauses are added, deleted or moved."
        >
          <select name="clause" required size={Math.min(LISTED_ROWS, targets.length + 1)}>
            {targets.map(({ citation, words }, nth) => (
              <option value={nth}>{`${citation} ${shorten(words, QUOTED_CHARS)}`}</option>
            ))}
          </select>
        </Field>
      </Form>
    ) : (
      <Form action="Close" submit={async () => closeDialog()}>
        <p>This document has no numbered clauses. Make some with “Numbered list”.</p>
      </Form>
    ),
  );
}
