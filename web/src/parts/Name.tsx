import type { Person } from "../peer/types";
import { NAME_WARNINGS, nameOf, shownKey, tint } from "../words";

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

/** Ann, Ben and Cat. */
export function Names({ people }: { people: Person[] }) {
  const joint = (index: number) => (index === people.length - 1 ? " and " : ", ");
  return (
    <>
      {people.map((person, index) => (
        <>
          {index > 0 && joint(index)}
          <Name person={person} />
        </>
      ))}
    </>
  );
}

/** A sentence from the peer, with the key after each name set as quietly as it is elsewhere. */
export function Sentence({ text }: { text: string }) {
  const parts = text.split(/\(([0-9a-f]{8})\)/);
  return <>{parts.map((part, index) => (index % 2 ? <code class="soft">{part}</code> : part))}</>;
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
