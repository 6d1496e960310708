import { useEffect, useState } from "preact/hooks";
import { Dialog } from "../parts/Dialog";
import { Field, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import { enter, enterByAddress, get, Problem } from "../peer/client";
import { route } from "../route";
import { rescueElsewhere, watchKept } from "../text/rescue";
import { Home } from "./Home";
import { Unlock } from "./Sealing";
import { SearchEverywhere } from "./Search";
import { Shell } from "./Shell";
import { Welcome } from "./Welcome";
import { listenForSwitcher } from "./Switcher";

export function App() {
  const [visits, setVisits] = useState(0);
  const again = () => setVisits((visits) => visits + 1);
  const { value: me, failure } = useAnswer(() => identify(), [visits]);
  const { dossier } = route.value;
  // A new code arrives as a change of address.
  useEffect(
    () => void ((typeof me !== "object" || location.hash.includes("=")) && again()),
    [route.value],
  );
  const isIn = typeof me === "object";
  useEffect(() => (isIn ? rescueElsewhere(dossier) : undefined), [isIn, dossier]);
  useEffect(() => (isIn ? watchKept() : undefined), [isIn]);
  useEffect(() => (isIn ? listenForSwitcher() : undefined), [isIn]);
  if (failure) {
    return (
      <main class="front">
        <h1>This window cannot reach Tideline</h1>
        <p>
          Start Tideline with <code>tideline up</code>, and then reload this page.
        </p>
        <p class="soft">{failure}</p>
      </main>
    );
  }
  if (me === "unauthenticated") return <Entrance entered={again} />;
  if (me === "sealed") return <Unlock unlocked={again} />;
  if (!me) return null;
  return (
    <>
      {dossier ? (
        <Shell key={dossier} id={dossier} me={me.key} />
      ) : route.value.page === "search" ? (
        <SearchEverywhere />
      ) : me.name ? (
        <Home me={me} changed={again} />
      ) : (
        <Welcome named={again} />
      )}
      <Dialog />
    </>
  );
}

/** Who the user is, or why this browser may not know yet. */
async function identify() {
  await enterByAddress();
  try {
    return await get("identity");
  } catch (problem) {
    const kind = problem instanceof Problem && problem.kind;
    if (kind === "unauthenticated" || kind === "sealed") return kind;
    throw problem;
  }
}

function Entrance({ entered }: { entered(): void }) {
  return (
    <main class="front">
      <h1>Let this browser in</h1>
      <p>
        Give the code that <code>tideline up</code> printed. If it is more than ten minutes old,{" "}
        <code>tideline open</code> prints another. You need do this only once.
      </p>
      <Form action="Enter" submit={({ code }) => enter(code).then(entered)}>
        <Field label="Code">
          <input name="code" required autocomplete="off" spellcheck={false} />
        </Field>
      </Form>
    </main>
  );
}
