// Earlier versions of a document.

import { EditorState } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { pictureSource } from "../editor/pictures";
import { reading } from "../editor/reader";
import { formattingOf, showFormatting } from "../editor/state";
import { Pictures } from "../exhibits/pictures";
import { download, fileName } from "../export/download";
import { paragraphsOf } from "../export/paragraphs";
import { offerToPrint } from "../export/print";
import { toRedline } from "../export/word";
import { toFormatting } from "../format/wire";
import { openDialog } from "../parts/Dialog";
import { Failure } from "../parts/Form";
import { type Answer, useAnswer } from "../parts/hooks";
import { Menu } from "../parts/Menu";
import { Unsettled } from "../parts/Unsettled";
import type { Dossier } from "../peer/dossier";
import type { Collisions, Comparison, Position, Version } from "../peer/types";
import { difference, textOf } from "../text/units";
import { claimedTime, count, listOf, nameOf } from "../words";
import { Evidence } from "./Evidence";
import { Hunks } from "./Hunks";
import type { Within } from "./Shell";
import { type Choice, NameVersion, RestoreVersion, UnnameVersion, VersionChoice } from "./Versions";

const AUTHORS_NAMED = 4;
/** Finding a version's collisions replays it. A longer history is shown first, and surveyed once the slider rests. */
const SURVEYED_AT_ONCE = 5000;
const REST_MS = 700;

interface Of extends Within {
  document: string;
}

/** What the page shows. Whatever is done there is done to these positions, wherever the sliders are. */
interface Shown {
  to: Position;
  from: Position;
  past?: Version;
  collisions?: Collisions;
  comparison?: Comparison;
}

export function History({ dossier, document }: Of) {
  const latest = useAnswer(() => dossier.position(), []);
  return latest.value ? (
    <Versions dossier={dossier} document={document} latest={latest.value} />
  ) : (
    <Failure message={latest.failure} />
  );
}

/** Reads the version `to`, or how it differs from the version `from`. */
async function read(
  dossier: Dossier,
  document: string,
  to: Position,
  from?: Position,
): Promise<Shown> {
  if (!from) {
    const query = { document, version: to.version };
    const [past, collisions] = await Promise.all([
      dossier.get("history/{document}/{version}", query),
      to.operations <= SURVEYED_AT_ONCE ? dossier.get("collisions", query) : undefined,
    ]);
    return { to, from: to, past, collisions };
  }
  const query = { document, from: from.version, to: to.version };
  return { to, from, comparison: await dossier.get("history/{document}/{from}/{to}", query) };
}

function Versions({ dossier, document: opened, latest }: Of & { latest: Position }) {
  const [document, setDocument] = useState(opened);
  const [version, setVersion] = useState<Choice>(latest.operations);
  const [earlier, setEarlier] = useState<Choice | null>(null);
  const namedAs = (choice: Choice) => dossier.versions.value.find(({ id }) => id === choice);
  const named = namedAs(version);
  const operationsOf = (choice: Choice) =>
    typeof choice === "number" ? choice : (namedAs(choice) ?? latest).operations;
  async function positionOf(choice: Choice): Promise<Position> {
    if (typeof choice === "string") return { version: choice, operations: operationsOf(choice) };
    return choice === latest.operations ? latest : dossier.position(choice);
  }
  const answer = useAnswer(async () => {
    const from = earlier === null ? undefined : await positionOf(earlier);
    return read(dossier, document, await positionOf(version), from);
  }, [document, version, earlier]);
  const shown = answer.isStale ? undefined : answer.value;
  const operations = operationsOf(version);
  const name = dossier.document(document)?.name ?? answer.value?.past?.name;
  return (
    <div class="desk">
      <header class="toolbar">
        <h1>
          History of <bdi>{name}</bdi>
        </h1>
        <div class="tools">
          <button
            class="quiet"
            aria-pressed={earlier !== null}
            onClick={() =>
              setEarlier(earlier === null ? Math.ceil(operations * 0.9) - 1 || 1 : null)
            }
          >
            Compare
          </button>
          {dossier.canEdit.value && (
            <Menu
              label="Versions"
              description="Versions: name or restore one"
              choices={[
                [
                  "Name the latest version…",
                  () => {
                    // What is named must be what is on screen, whatever has arrived since.
                    setVersion(latest.operations);
                    openDialog(
                      "Name the latest version",
                      <NameVersion dossier={dossier} position={latest} done={setVersion} />,
                    );
                  },
                ],
                !!shown &&
                  shown.to !== latest && [
                    "Restore this version…",
                    () =>
                      openDialog(
                        "Restore this version",
                        <RestoreVersion
                          dossier={dossier}
                          document={document}
                          version={shown.to.version}
                          latest={latest.version}
                        />,
                      ),
                  ],
                !!named && [
                  "Remove its name",
                  () =>
                    openDialog(
                      "Remove its name",
                      <UnnameVersion
                        dossier={dossier}
                        named={named}
                        done={() => setVersion(latest.operations)}
                      />,
                    ),
                ],
              ]}
            />
          )}
          <button
            class="quiet"
            disabled={!shown}
            onClick={() =>
              openDialog(
                "Export as evidence",
                <Evidence dossier={dossier} versions={[shown!.to, shown!.from]} />,
              )
            }
          >
            Evidence…
          </button>
          {earlier !== null && (
            <button
              class="quiet"
              disabled={!shown}
              title="A Word file in which these changes are tracked, under their authors’ names"
              onClick={() => exportRedline(dossier, document, name ?? "Document", shown!)}
            >
              Redline for Word
            </button>
          )}
          <a class="button" href={dossier.link("write", { document })}>
            Back to writing
          </a>
        </div>
      </header>
      <div class="sliders">
        {earlier !== null && (
          <VersionChoice
            dossier={dossier}
            label="From"
            value={earlier}
            latest={latest.operations}
            choose={setEarlier}
          />
        )}
        <VersionChoice
          dossier={dossier}
          label={earlier === null ? "Version" : "To"}
          value={version}
          latest={latest.operations}
          choose={setVersion}
        />
      </div>
      {earlier === null ? (
        <Past
          dossier={dossier}
          document={document}
          answer={answer}
          name={name}
          open={setDocument}
        />
      ) : (
        <Changes dossier={dossier} answer={answer} />
      )}
    </div>
  );
}

async function exportRedline(
  dossier: Dossier,
  document: string,
  name: string,
  { from, to }: Shown,
) {
  const pictures = new Pictures(dossier);
  try {
    const file = await toRedline(
      dossier,
      { document, from: from.version, to: to.version },
      pictures,
    );
    download(fileName(`${name}, redline`, "docx"), file);
  } catch (error) {
    dossier.notices.message.value = `Nothing was exported. ${(error as Error).message}`;
  } finally {
    pictures.close();
  }
}

interface Showing extends Within {
  answer: Answer<Shown>;
}

interface ShowingPast extends Showing, Of {
  /** What the document is called now. */
  name?: string;
  /** Turns to another document of the same version. */
  open(document: string): void;
}

/** The collisions that a document had in the version that is shown, once those are known. */
function usePastCollisions(
  dossier: Dossier,
  document: string,
  shown?: Shown,
): Collisions | undefined {
  const [rested, setRested] = useState<Shown>();
  useEffect(() => {
    const timer = setTimeout(() => setRested(shown), REST_MS);
    return () => clearTimeout(timer);
  }, [shown]);
  const { value, isStale } = useAnswer(
    async () =>
      rested &&
      (rested.collisions ?? dossier.get("collisions", { document, version: rested.to.version })),
    [rested],
  );
  return shown?.collisions ?? (rested === shown && !isStale ? value : undefined);
}

/** Whose work a version ends with. Of people who wrote side by side, none is known to have been last. */
function lastWork({ author, coauthors }: Version): string {
  const names = [author, ...coauthors].map(nameOf);
  const unnamed = names.splice(AUTHORS_NAMED).length;
  if (unnamed) names.push(count(unnamed, "other"));
  return `${coauthors.length ? "edits" : "an edit"} by ${listOf(names)}`;
}

function Past({ dossier, document, answer, name, open }: ShowingPast) {
  const [{ failure, isStale }, value] = [answer, answer.value?.past];
  const [sheet, view] = [useRef<HTMLDivElement>(null), useRef<EditorView>(null)];
  useLayoutEffect(() => {
    const pictures = new Pictures(dossier, value?.pictures ?? []);
    const extensions = [
      reading("Text of this version", dossier, pictures),
      EditorState.readOnly.of(true),
    ];
    view.current = new EditorView({ parent: sheet.current!, extensions });
    return () => {
      view.current!.destroy();
      pictures.close();
    };
  }, [JSON.stringify(value?.pictures ?? [])]);
  useEffect(() => {
    if (!value) return;
    const [{ state }, text] = [view.current!, textOf(value.text)];
    const effects = showFormatting.of(toFormatting(text, value.formats));
    view.current!.dispatch({ changes: difference(state.doc, text), effects });
  }, [value]);
  const collisions = usePastCollisions(dossier, document, answer.value);
  function printable() {
    const { state } = view.current!;
    const paragraphs = paragraphsOf(state.doc, formattingOf(state));
    return { paragraphs, collisions, pictures: state.facet(pictureSource) };
  }
  useLayoutEffect(() => offerToPrint(printable), [collisions]);
  return (
    <>
      <Failure message={failure} />
      {value?.exists === false && <p class="note">This document did not exist in this version.</p>}
      {value?.is_deleted && (
        <p class="note">
          This document had been deleted, so it is not part of this version. This is how it last
          read.
        </p>
      )}
      {value?.exists && value.name !== name && (
        <p class="note">
          In this version it was called “<bdi>{value.name}</bdi>”.
        </p>
      )}
      {!!value?.excluded_since.length && (
        <p class="note">
          In this version, and excluded since:{" "}
          {value.excluded_since.map(({ id, name }) => (
            <button class="quiet" onClick={() => open(id)}>
              <bdi>{name}</bdi>
            </button>
          ))}
        </p>
      )}
      {collisions && (
        <Unsettled {...collisions} predicate="in this version came out as nobody wrote" />
      )}
      <div class="desk-body" aria-busy={isStale}>
        <div ref={sheet} class="sheet past" />
      </div>
      <footer class="truth">
        <p>
          {value &&
            `As this computer showed it after ${lastWork(value)}, dated ${claimedTime(value.claimed_at_s)} or earlier.`}
        </p>
      </footer>
    </>
  );
}

function Changes({ dossier, answer: { value: shown, failure, isStale } }: Showing) {
  const value = shown?.comparison;
  const isBackward = !!shown && shown.to.operations < shown.from.operations;
  return (
    <>
      <section class="page changes" tabindex={0} aria-label="Changes" aria-busy={isStale}>
        <Failure message={failure} />
        {value?.renamed && (
          <p class="note">
            Its name changes from “<bdi>{value.renamed.from}</bdi>” to “
            <bdi>{value.renamed.to}</bdi>”.
          </p>
        )}
        {value && <Hunks dossier={dossier} comparison={value} isBackward={isBackward} />}
        {value?.hunks.length === 0 && !value.reformatted.length && (
          <p class="soft">This document reads the same in both.</p>
        )}
        {value?.is_cut_short && (
          <p class="note">
            There are more changes than these. Choose versions that are closer together.
          </p>
        )}
      </section>
      <footer class="truth">
        <p>
          {value &&
            `${count(value.added, "character")} added, ${value.removed.toLocaleString("en")} removed`}
        </p>
      </footer>
    </>
  );
}
