// What an act would change, shown before anything is signed.

import { Details } from "../parts/Gist";
import { Name, Sentence } from "../parts/Name";
import { Unsettled } from "../parts/Unsettled";
import type {
  Charter,
  Consequences as Foreseen,
  Effects,
  Standing,
  Stint,
  Work,
} from "../peer/types";
import { reopened, tooManyToName } from "../trustees/forecast";
import { sentence, UNLESS_IT_LAPSES, type Voice, WHAT_A_CHARTER_IS } from "../trustees/sentences";
import { claimedTime, count } from "../words";

const OUTCOMES: Record<Standing, string> = {
  admin: "will be an admin",
  editor: "will be an editor",
  reader: "will be a reader",
  final: "will be removed for good",
  contestable: "will be locked out, though not yet for good",
  announced: "will be sent nothing new, but can change the text until the whole removal has come",
};

interface Props {
  voice: Voice;
  foreseen: Foreseen;
}

/** Work that would be lost, and whatever is out of the ordinary, is never put behind "Details". */
export function Warnings({ voice, foreseen }: Props) {
  const excluded = [...foreseen.excluded, ...(foreseen.after_votes?.excluded ?? [])];
  const undone = reopened(foreseen).map(({ person }) => person);
  const people = tooManyToName(foreseen);
  return (
    <>
      {people.length > 0 && (
        <ul class="consequences" aria-label="Everyone who is affected">
          <Changes people={people} excluded={[]} restored={[]} />
        </ul>
      )}
      <Acts heading="These acts will be undone" acts={foreseen.acts.undone} />
      <Acts heading="These acts will still count" acts={foreseen.acts.kept} />
      {excluded.map((work) => (
        <p class="note warning">
          <Fate work={work} fate="will be excluded" />
        </p>
      ))}
      <Unsettled {...foreseen.collisions} predicate="will read as nobody wrote, and be marked" />
      {undone.length > 0 && (
        <p class="note warning">
          The removal of {voice.names(undone)} will stop being final, because most of the trustees
          of their time will be gone. Only moving to a new dossier can then keep them out.
        </p>
      )}
      {foreseen.cautions.map((caution) => (
        <p class="note warning">
          <Sentence text={caution} />
        </p>
      ))}
    </>
  );
}

function Acts({ heading, acts }: { heading: string; acts: Stint[] }) {
  return acts.length ? (
    <>
      <h3>{heading}</h3>
      <ul class="consequences acts" aria-label={heading} tabIndex={0}>
        {acts.map(({ author, summary }) => (
          <li>
            <Name person={author} />{" "}
            <bdi>
              <Sentence text={summary} />
            </bdi>
          </li>
        ))}
        {acts.at(-1)?.follows_unlisted && <li>And earlier ones</li>}
      </ul>
    </>
  ) : null;
}

export function Particulars({ voice, foreseen }: Props) {
  const { charter, after_votes, excluded, revoked, notes } = foreseen;
  return (
    <Details>
      <h3>Straight away</h3>
      <ul class="consequences">
        <Changes {...foreseen} />
        {!excluded.length && <li>Nothing that you can see now will be excluded.</li>}
        {revoked.map(({ person, last_edit_at_s }) => (
          <li>
            {last_edit_at_s
              ? `The last edit by ${voice.name(person)} that you have is dated ${claimedTime(last_edit_at_s)}.`
              : `You have no edits by ${voice.name(person)}.`}
          </li>
        ))}
      </ul>
      {after_votes && (
        <>
          <h3>When the vote is over</h3>
          <ul class="consequences">
            <Changes {...after_votes} />
          </ul>
        </>
      )}
      {charter && <Terms voice={voice} charter={charter} />}
      {notes.map((note) => (
        <p>
          <Sentence text={note} />
        </p>
      ))}
    </Details>
  );
}

/** All that a charter says. */
export function Terms({ voice, charter }: { voice: Voice; charter: Charter }) {
  const { author, upholds, drops, weakness } = charter;
  return (
    <>
      <h3>The new charter, by {voice.name(author)}</h3>
      <p class="soft">{WHAT_A_CHARTER_IS}</p>
      <ul class="consequences">
        <li>{sentence(voice.trustees(charter))}</li>
        {upholds.map((decision) => (
          <li>
            <Sentence text={`The trustees stand by ${decision}.`} />
          </li>
        ))}
        {drops.map((decision) => (
          <li>
            <Sentence text={`The trustees no longer stand by ${decision}.`} />
          </li>
        ))}
        {weakness && <li>{weakness}</li>}
      </ul>
    </>
  );
}

function Changes({ people, restored }: Effects) {
  return (
    <>
      {people.map(({ person, is_you, before, after, may_lapse }) => (
        <li>
          <Name person={person} />
          {is_you && " (you)"}{" "}
          {may_lapse
            ? `will be out by a removal that holds ${UNLESS_IT_LAPSES}`
            : after
              ? OUTCOMES[after]
              : "will not be a member"}
          {before === after && ", as now"}.
        </li>
      ))}
      {restored.map((work) => (
        <li>
          <Fate work={work} fate="will count again" />
        </li>
      ))}
    </>
  );
}

export function Fate({ work: { author, words, excerpt }, fate }: { work: Work; fate: string }) {
  return (
    <>
      <strong>{words ? count(words, "word") : "Changes"}</strong> by <Name person={author} /> {fate}
      {excerpt ? (
        <>
          : <bdi>{excerpt}</bdi>
        </>
      ) : (
        "."
      )}
    </>
  );
}
