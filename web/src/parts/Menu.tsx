import { useEffect, useId, useRef } from "preact/hooks";

const WIDEST_PX = 240;

export type Choice = [label: string, choose: () => void];

/** A button that reveals a few more. The browser closes it on Escape or a click elsewhere. */
export function Menu({
  label,
  description,
  choices,
}: {
  label: string;
  description?: string;
  choices: (Choice | false)[];
}) {
  const id = useId();
  const opener = useRef<HTMLButtonElement>(null);
  function place() {
    const { top, bottom, left, right } = opener.current!.getBoundingClientRect();
    const isLow = bottom > innerHeight * 0.6;
    const [above, below] = isLow
      ? ["auto", `${innerHeight - top + 4}px`]
      : [`${bottom + 4}px`, "auto"];
    const isLeftmost = right < WIDEST_PX;
    const [after, before] = isLeftmost
      ? ["auto", `${left}px`]
      : [`${innerWidth - right}px`, "auto"];
    document.getElementById(id)!.style.inset = `${above} ${after} ${below} ${before}`;
  }
  useEffect(() => {
    addEventListener("resize", place);
    return () => removeEventListener("resize", place);
  }, []);
  const buttons = choices
    .filter((choice) => !!choice)
    .map(([label, choose]) => (
      <button onClick={() => (document.getElementById(id)!.hidePopover(), choose())}>
        {label}
      </button>
    ));
  return (
    <>
      <button
        ref={opener}
        class="quiet opens"
        popovertarget={id}
        aria-label={description}
        onClick={place}
      >
        {label}
      </button>
      <div id={id} class="menu" popover="auto">
        {buttons}
      </div>
    </>
  );
}
