// The box in which the user words a collision's sentence for themselves.

import { useEffect, useRef } from "preact/hooks";
import { type Fields, Form } from "../parts/Form";
import type { Collision } from "../peer/types";
import { strand } from "../text/stranded";
import { forBox } from "../text/unseen";

interface Props {
  collision: Collision;
  use(text: string): Promise<unknown>;
  close(): void;
}

/** The box goes with its card when the sentence changes. What was typed in it is then shown as unsaved. */
export function OwnWording({ collision: { document, text }, use, close }: Props) {
  const typed = useRef("");
  const isSaved = useRef(Promise.resolve(false));
  async function keepUnsaved() {
    if (typed.current && !(await isSaved.current))
      strand(document, [{ was: "", changes: [{ from: 0, to: 0, insert: typed.current }] }]);
  }
  useEffect(() => () => void keepUnsaved(), []);
  function submit(fields: Fields) {
    const using = use(fields.text);
    isSaved.current = using.then(
      () => true,
      () => false,
    );
    return using;
  }
  function cancel() {
    typed.current = "";
    close();
  }
  return (
    <Form action="Use my wording" submit={submit} cancel={cancel}>
      <textarea
        name="text"
        aria-label="Your wording"
        dir="auto"
        rows={4}
        defaultValue={forBox(text)}
        onInput={({ currentTarget }) => (typed.current = currentTarget.value)}
      />
    </Form>
  );
}
