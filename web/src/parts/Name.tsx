import type { Person } from "../peer/types";
import { NAME_WARNINGS, nameOf, shorten, shownKey, tint } from "../words";

/** A name that could mislead is never shown without its key and a warning. */
export function Name({ person, withKey }: { person: Person; withKey?: boolean }) {
  const { key, name, warning } = person;
  return (
    <span class="name" title={key}>
      <bdi>{name ?? shownKey(person)}</bdi>
      {(withKey || warning) && name && (
        <>
          {" "}
          <code>{shownKey(person)}</code>
        </>
      )}
      {warning && (
        <>
          {" "}
          <span class="badge warning">{NAME_WARNINGS[warning]}</span>
        </>
      )}
    </span>
  );
}

/** Leaves out the key that the peer puts after a name. One that comes with a warning stays. */
export function withoutKeys(text: string): string {
  return text.replaceAll(/ \([0-9a-f]{8}\)/g, "");
}

/** A sentence from the peer. */
export function Sentence({ text }: { text: string }) {
  return <>{withoutKeys(text)}</>;
}

export function Avatar({ person }: { person: Person }) {
  const [initial] = nameOf(person).toUpperCase();
  return (
    <span
      class={`avatar ${tint(person.key)}`}
      role="img"
      aria-label={nameOf(person)}
      title={nameOf(person)}
    >
      {initial}
    </span>
  );
}

/** Whose words these are. A name that a file gave is only a claim, and never stands without its signer's. */
export function Signature({ signer, claimed }: { signer: Person; claimed?: string | null }) {
  if (!claimed) return <Name person={signer} />;
  return (
    <span>
      <bdi class="name">“{shorten(claimed, 60)}”</bdi>{" "}
      <small>
        says a file from <Name person={signer} />
      </small>
    </span>
  );
}
