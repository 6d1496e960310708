import { useEffect, useState } from "preact/hooks";
import { Dialog } from "../parts/Dialog";
import { useAnswer } from "../parts/hooks";
import { get } from "../peer/client";
import { route } from "../route";
import { Home, Welcome } from "./Home";
import { Shell } from "./Shell";

export function App() {
  const [visits, setVisits] = useState(0);
  const again = () => setVisits((visits) => visits + 1);
  const { value: me, failure } = useAnswer(() => get("identity"), [visits]);
  const { dossier } = route.value;
  // A new token arrives as a change of address.
  useEffect(() => void (failure && again()), [route.value]);
  if (failure) {
    return (
      <main class="front">
        <h1>This window cannot reach Tideline</h1>
        <p>
          Start Tideline with <code>tideline up</code>, and open the address that it prints. That
          address lets this browser in.
        </p>
        <p class="soft">{failure}</p>
      </main>
    );
  }
  if (!me) return null;
  return (
    <>
      {dossier ? (
        <Shell key={dossier} id={dossier} me={me.key} />
      ) : me.name ? (
        <Home me={me} />
      ) : (
        <Welcome named={again} />
      )}
      <Dialog />
    </>
  );
}
