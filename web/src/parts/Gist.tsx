// The three sentences with which every screen about removals and trustees begins.

import { type ComponentChildren, toChildArray } from "preact";

/** For a dialog: what is true now, what its button will do, and whose step will then be next. */
export function Gist({ now, ahead, after }: { now: string; ahead?: string; after?: string }) {
  return (
    <dl class="gist">
      <Line label="Now" text={now} />
      <Line label="If you go ahead" text={ahead} />
      <Line label="After that" text={after} />
    </dl>
  );
}

function Line({ label, text }: { label: string; text?: string }) {
  return text ? (
    <>
      <dt>{label}</dt>
      <dd>{text}</dd>
    </>
  ) : null;
}

/** A step that the reader can take, and what its button will do. */
export interface Offer {
  label: string;
  /** This follows the label in a sentence. */
  does: string;
  take(): void;
}

export interface Situation {
  now: string;
  next: string;
  offers: Offer[];
}

/** For a page: what is true now, whose step is next, and what each button will do. */
export function Card({
  now,
  next,
  offers,
  children,
}: Situation & { children?: ComponentChildren }) {
  const buttons = offers.map(({ label, does }) => `“${label}” ${does}.`).join(" ");
  return (
    <div class={`note situation ${offers.length ? "warning" : ""}`}>
      <p>
        <strong>{now}</strong> {next} {buttons}
      </p>
      <Offers offers={offers} />
      {toChildArray(children).length > 0 && <Details>{children}</Details>}
    </div>
  );
}

function Offers({ offers }: { offers: Offer[] }) {
  return offers.length ? (
    <div class="buttons start">
      {offers.map(({ label, take }) => (
        <button onClick={take}>{label}…</button>
      ))}
    </div>
  ) : null;
}

export function Details({ children }: { children: ComponentChildren }) {
  return (
    <details class="details">
      <summary>Details</summary>
      <div>{children}</div>
    </details>
  );
}
