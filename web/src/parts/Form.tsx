import type { ComponentChildren } from "preact";
import { useAction } from "./hooks";

export type Fields = Record<string, string>;

interface Props {
  /** What the button says. */
  action: string;
  submit(fields: Fields): Promise<unknown>;
  cancel?(): void;
  /** What that button says, where it undoes nothing. */
  leave?: string;
  isGrave?: boolean;
  isDisabled?: boolean;
  children?: ComponentChildren;
}

/** A form that keeps what was typed if it fails, and says why. */
export function Form({ action, submit, cancel, leave, isGrave, isDisabled, children }: Props) {
  const { isBusy, failure, run } = useAction();
  function onSubmit(event: SubmitEvent) {
    event.preventDefault();
    const form = event.target as HTMLFormElement;
    run(() => whileReadOnly(form, () => submit(Object.fromEntries(new FormData(form)) as Fields)));
  }
  return (
    <form onSubmit={onSubmit} aria-busy={isBusy}>
      {children}
      <Failure message={failure} />
      <div class="buttons">
        {cancel && (
          <button type="button" onClick={cancel}>
            {leave ?? "Cancel"}
          </button>
        )}
        <button class={isGrave ? "grave" : "primary"} disabled={isBusy || isDisabled}>
          {action}
        </button>
      </div>
    </form>
  );
}

/** Words that were added to a form on its way would go with it when it closes. */
async function whileReadOnly(form: HTMLFormElement, work: () => Promise<unknown>) {
  const boxes = [...form.querySelectorAll<HTMLInputElement>(":is(input, textarea):read-write")];
  for (const box of boxes) box.readOnly = true;
  try {
    await work();
  } finally {
    for (const box of boxes) box.readOnly = false;
  }
}

export function Field({
  label,
  hint,
  children,
}: {
  label: string;
  hint?: string;
  children: ComponentChildren;
}) {
  return (
    <label class="field">
      <span>{label}</span>
      {children}
      {hint && <small>{hint}</small>}
    </label>
  );
}

export function Failure({ message }: { message?: string }) {
  return message ? (
    <p class="failure" role="alert">
      {message}
    </p>
  ) : null;
}
