import type { Person } from "../peer/types";
import { nameOf, shortKey, tint } from "../words";

/** Any editor can change a name, so wherever it matters the start of the key goes with it. */
export function Name({ person, withKey }: { person: Person; withKey?: boolean }) {
  return (
    <span class="name" title={person.key}>
      <bdi>{nameOf(person)}</bdi>
      {withKey && person.name && (
        <>
          {" "}
          <code>{shortKey(person.key)}</code>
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
