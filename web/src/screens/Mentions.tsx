// An "@" before someone's name, or its first words. The peer tells them of it under "What changed".

import { Name } from "../parts/Name";
import { isOut } from "../trustees/sentences";
import { contains, fold } from "../words";
import type { Within } from "./Shell";

const MOST_CHOICES = 5;
/** Each mention that stands out is an element, and a remark may be nothing but mentions. */
const MARKED_PARTS = 20;
const WORD = /^[\p{L}\p{M}\p{N}]*/u;

const firstWord = (text: string) => WORD.exec(fold(text))![0];

/** A remark, in which each mention of a member stands out. */
export function WithMentions({ dossier, text }: Within & { text: string }) {
  const parts = text.split(/((?<![a-zA-Z0-9])@[\p{L}\p{M}\p{N}]+)/u, MARKED_PARTS);
  const names = dossier.people.value.people.map(({ person }) => firstWord(person.name ?? ""));
  const isMention = (part: string) => /^@./.test(part) && names.includes(firstWord(part.slice(1)));
  const rest = text.slice(parts.join("").length);
  return [...parts.map((part) => (isMention(part) ? <b>{part}</b> : part)), rest];
}

/** The members whose names fit the mention with which some text ends. */
export function MentionChoices({
  dossier,
  typed,
  complete,
}: Within & { typed: string; complete(text: string): void }) {
  const begun = /(?<!\S)@([\p{L}\p{M}\p{N}]*)$/u.exec(typed);
  if (!begun) return null;
  const fitting = dossier.people.value.people.filter(
    ({ person: { name }, standing, is_you, same_person_as }) =>
      name && !same_person_as && !is_you && !isOut(standing) && contains(name, begun[1]),
  );
  return (
    <div class="buttons start" role="group" aria-label="Mention">
      {fitting.slice(0, MOST_CHOICES).map(({ person }) => (
        <button
          type="button"
          class="quiet"
          onClick={() => complete(`${typed.slice(0, begun.index)}@${person.name} `)}
        >
          <Name person={person} />
        </button>
      ))}
      {fitting.length > MOST_CHOICES && (
        <small>and {fitting.length - MOST_CHOICES} more: go on typing</small>
      )}
    </div>
  );
}
