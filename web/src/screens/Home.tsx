// The first run, and the list of dossiers.

import { useEffect } from "preact/hooks";
import { openDialog } from "../parts/Dialog";
import { Fingerprint } from "../parts/Fingerprint";
import { Shareable } from "../parts/Shareable";
import type { Identity } from "../peer/types";
import { hasUnreadable } from "../text/kept";
import { Autostart } from "./Autostart";
import { BackupSection } from "./Backup";
import { CooperativeSection } from "./Cooperative";
import { DevicesSection } from "./Devices";
import { Join, NewDossier } from "./Founding";
import { NewsList, useNews } from "./News";
import { offerJoiningAll, Offers, OwnAddress } from "./Offers";
import { Protection } from "./Sealing";
import { AllUnsaved } from "./Stranded";

export const Brand = () => (
  <p class="brand">
    <img src="/icon.svg" alt="" /> Tideline
  </p>
);

export function Home({ me, changed }: { me: Identity; changed(): void }) {
  const news = useNews();
  const { failure } = news;
  useEffect(() => void (document.title = "Tideline"), []);
  return (
    <main class="front">
      <Brand />
      <h1>
        Hello, <bdi>{me.name}</bdi>
      </h1>
      <section>
        <h2>Your dossiers</h2>
        {hasUnreadable() && (
          <p class="note warning">
            This browser keeps unsaved typing that your key cannot read. If you typed it under
            another key, start Tideline with that key’s home, at this address, to save it.
          </p>
        )}
        <AllUnsaved />
        <NewsList {...news} />
        <div class="buttons start">
          <button class="primary" onClick={() => openDialog("New dossier", <NewDossier me={me} />)}>
            New dossier
          </button>
          <button
            onClick={() => openDialog("Join a dossier", <Join fingerprint={me.fingerprint} />)}
          >
            Join with an invitation
          </button>
          <button onClick={offerJoiningAll}>Fetch all from a colleague</button>
        </div>
      </section>
      {!failure && <Offers />}
      {!failure && <Autostart me={me} />}
      <Protection me={me} changed={changed} />
      {!failure && <BackupSection />}
      {!failure && <DevicesSection />}
      {news.all && <CooperativeSection dossiers={news.all} />}
      <section>
        <h2>Your key</h2>
        <p class="soft">
          To be invited, give this to one of the dossier’s admins. It is not a secret.
        </p>
        <Shareable what="key" text={me.key} />
        <p class="soft">
          To be sure that the key is yours, they may ask you to read them its fingerprint:
        </p>
        <Fingerprint words={me.fingerprint} />
      </section>
      <OwnAddress me={me} />
    </main>
  );
}
