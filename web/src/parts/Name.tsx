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
