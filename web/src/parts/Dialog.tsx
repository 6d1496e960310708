import { signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { presentRoute } from "../route";

interface Shown {
  title: string;
  content: ComponentChildren;
  /** The dossier that was on screen when it opened. */
  dossier?: string;
}

const current = signal<Shown | null>(null);

// A dialog acts on the dossier that it was opened in, so it must not outlast that on screen.
addEventListener("hashchange", () => {
  if (current.value && current.value.dossier !== presentRoute().dossier) closeDialog();
});

export function openDialog(title: string, content: ComponentChildren) {
  current.value = { title, content, dossier: presentRoute().dossier };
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
