// A browser that keeps no site data could keep neither its key nor any typing that is not yet saved.

export function blocksSiteData(): boolean {
  try {
    return !sessionStorage || !localStorage || !indexedDB;
  } catch {
    return true;
  }
}

export function Blocked() {
  return (
    <main class="front">
      <h1>This browser blocks Tideline's site data</h1>
      <p>
        The editor keeps your typing in the browser until it is saved. In the browser's settings for
        cookies and site data, allow <code>{location.origin}</code>, and then reload this page.
      </p>
      <p class="soft">Your documents are not affected, and nothing is sent to any other site.</p>
    </main>
  );
}
