import { signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";

const current = signal<{ title: string; content: ComponentChildren } | null>(null);

export function openDialog(title: string, content: ComponentChildren) {
  current.value = { title, content };
}

/** The focus is given back at once, so the caller may go on to move it or the cursor. */
export function closeDialog() {
  document.querySelector<HTMLDialogElement>('dialog[aria-labelledby="dialog-title"]')?.close();
  current.value = null;
}

/** The one dialog. The browser holds the focus inside it, and gives it back afterwards. */
export function Dialog() {
  const element = useRef<HTMLDialogElement>(null);
  const shown = current.value;
  useLayoutEffect(() => {
    element.current!.close();
    if (shown) element.current!.showModal();
  }, [shown]);
  return (
    <dialog ref={element} aria-labelledby="dialog-title" onCancel={closeDialog}>
      {shown && (
        <div key={shown.title}>
          <h2 id="dialog-title">{shown.title}</h2>
          {shown.content}
        </div>
      )}
    </dialog>
  );
}

export function Done() {
  return (
    <div class="buttons">
      <button class="primary" onClick={closeDialog}>
        Done
      </button>
    </div>
  );
}
