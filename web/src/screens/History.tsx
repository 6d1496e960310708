// Earlier versions of a document.

import { EditorState } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { reading } from "../editor/reader";
import { showFormatting } from "../editor/state";
import { Pictures } from "../exhibits/pictures";
import { toFormatting } from "../format/wire";
import { openDialog } from "../parts/Dialog";
import { Failure } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { Menu } from "../parts/Menu";
import { difference, textOf } from "../text/units";
import { claimedTime, count, nameOf } from "../words";
import { Evidence } from "./Evidence";
import { Hunks } from "./Hunks";
import type { Within } from "./Shell";
import {
  NameVersion,
  RestoreVersion,
  UnnameVersion,
  type Version,
  VersionChoice,
} from "./Versions";

interface Of extends Within {
  document: string;
}

export function History({ dossier, document }: Of) {
  const latest = useAnswer(() => dossier.get("status", { digest: false }), []);
  return latest.value ? (
    <Versions dossier={dossier} document={document} latest={latest.value.operations} />
  ) : (
    <Failure message={latest.failure} />
  );
}

function Versions({ dossier, document, latest }: Of & { latest: number }) {
  const [version, setVersion] = useState<Version>(latest);
  const [earlier, setEarlier] = useState<Version | null>(null);
  const named = dossier.versions.value.find(({ id }) => id === version);
  const operationsOf = (it: Version) =>
    typeof it === "number"
      ? it
      : (dossier.versions.value.find(({ id }) => id === it)?.operations ?? latest);
  const operations = operationsOf(version);
  const name = dossier.document(document)?.name;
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
                    setVersion(latest);
                    openDialog(
                      "Name the latest version",
                      <NameVersion dossier={dossier} operations={latest} />,
                    );
                  },
                ],
                version !== latest && [
                  "Restore this version…",
                  () =>
                    openDialog(
                      "Restore this version",
                      <RestoreVersion dossier={dossier} document={document} version={version} />,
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
                        done={() => setVersion(latest)}
                      />,
                    ),
                ],
              ]}
            />
          )}
          <button
            class="quiet"
            onClick={() =>
              openDialog(
                "Export as evidence",
                <Evidence dossier={dossier} versions={[version, earlier ?? version]} />,
              )
            }
          >
            Evidence…
          </button>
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
            latest={latest}
            choose={setEarlier}
          />
        )}
        <VersionChoice
          dossier={dossier}
          label={earlier === null ? "Version" : "To"}
          value={version}
          latest={latest}
          choose={setVersion}
        />
      </div>
      {earlier === null ? (
        <Past dossier={dossier} document={document} version={version} />
      ) : (
        <Changes
          dossier={dossier}
          document={document}
          from={earlier}
          to={version}
          isBackward={operationsOf(version) < operationsOf(earlier)}
        />
      )}
    </div>
  );
}

function Past({ dossier, document, version }: Of & { version: Version }) {
  const { value, failure, isStale } = useAnswer(
    () => dossier.get("history/{document}/{version}", { document, version: `${version}` }),
    [version],
  );
  const [sheet, view] = [useRef<HTMLDivElement>(null), useRef<EditorView>(null)];
  useLayoutEffect(() => {
    const pictures = new Pictures(dossier);
    const extensions = [
      reading("Text of this version", dossier, pictures),
      EditorState.readOnly.of(true),
    ];
    view.current = new EditorView({ parent: sheet.current!, extensions });
    return () => {
      view.current!.destroy();
      pictures.close();
    };
  }, []);
  useEffect(() => {
    if (!value) return;
    const [{ state }, text] = [view.current!, textOf(value.text)];
    const effects = showFormatting.of(toFormatting(text, value.formats));
    view.current!.dispatch({ changes: difference(state.doc, text), effects });
  }, [value]);
  return (
    <>
      <Failure message={failure} />
      {value?.exists === false && <p class="note">This document did not exist in this version.</p>}
      <div class="desk-body" aria-busy={isStale}>
        <div ref={sheet} class="sheet past" />
      </div>
      <footer class="truth">
        <p>
          {value &&
            `As this computer showed it after an edit by ${nameOf(value.author)}, dated ${claimedTime(value.claimed_at_s)} or earlier.`}
        </p>
      </footer>
    </>
  );
}

function Changes({
  dossier,
  document,
  from,
  to,
  isBackward,
}: Of & { from: Version; to: Version; isBackward: boolean }) {
  const { value, failure, isStale } = useAnswer(
    () => dossier.get("history/{document}/{from}/{to}", { document, from: `${from}`, to: `${to}` }),
    [from, to],
  );
  return (
    <>
      <section class="page changes" tabindex={0} aria-label="Changes" aria-busy={isStale}>
        <Failure message={failure} />
        {value && <Hunks dossier={dossier} comparison={value} isBackward={isBackward} />}
        {value?.hunks.length === 0 && !value.reformatted.length && (
          <p class="soft">This document is the same in both.</p>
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
