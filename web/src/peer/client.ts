// Requests to this person's own peer, which is all that the page ever talks to.

const RECONNECT_MS = 400;

/** `tideline up` hands the token over in the address, where it should not stay. A route may follow it. */
function token(): string {
  const [, offered, route] = /^#token=(\w+)\/?(.*)/.exec(location.hash) ?? [];
  if (offered) {
    localStorage.setItem("token", offered);
    location.replace(`#/${route}`);
  }
  return localStorage.getItem("token") ?? "";
}

export class Problem extends Error {
  constructor(
    readonly kind: string,
    cause: string,
    hint = "",
  ) {
    // A hint that names a command is for people at a terminal.
    const sentences = [cause, hint.includes("`") ? "" : hint].filter(Boolean);
    super(sentences.map((words) => `${words[0].toUpperCase()}${words.slice(1)}.`).join(" "));
  }
}

export async function request(path: string, body?: object): Promise<Response> {
  const isFile = body instanceof Blob;
  const response = await fetch(`/api/${path}`, {
    method: body ? "POST" : "GET",
    body: isFile ? body : JSON.stringify(body),
    headers: {
      authorization: `Bearer ${token()}`,
      "content-type": isFile ? "application/octet-stream" : "application/json",
    },
  }).catch(() => {
    throw new Problem("stopped", "Tideline is not running on this computer", "start it again");
  });
  if (response.ok) return response;
  const { kind, cause, hint } = await response.json();
  throw new Problem(kind, cause, hint);
}

/** Gets, or with a body posts. */
export async function ask<T>(path: string, body?: object): Promise<T> {
  return (await request(path, body)).json();
}

export interface Listener<T> {
  opened?(): void;
  heard(message: T): void;
  closed(): void;
}

/** A WebSocket that comes back by itself. */
export class Line<T> {
  private socket?: WebSocket;
  private hasEnded = false;

  constructor(
    private readonly path: string,
    private readonly listener: Listener<T>,
  ) {
    this.connect();
  }

  send(message: object) {
    if (this.socket?.readyState === WebSocket.OPEN) this.socket.send(JSON.stringify(message));
  }

  end() {
    this.hasEnded = true;
    this.socket?.close();
  }

  private connect() {
    if (this.hasEnded) return;
    const address = new URL(`ws://${location.host}/api/${this.path}`);
    address.searchParams.set("token", token());
    this.socket = new WebSocket(address);
    this.socket.onopen = () => this.listener.opened?.();
    this.socket.onmessage = (event) => this.listener.heard(JSON.parse(event.data));
    this.socket.onclose = () => {
      this.listener.closed();
      this.connectWhenUp();
    };
  }

  /** A browser holds back a WebSocket for seconds after a few have failed, but not a request. */
  private connectWhenUp() {
    if (this.hasEnded) return;
    const probe = () =>
      request("identity").then(
        () => this.connect(),
        () => this.connectWhenUp(),
      );
    setTimeout(probe, RECONNECT_MS);
  }
}

/** Makes `work` run one call at a time, with any number of calls meanwhile folded into one more. */
export function coalesce(work: () => Promise<unknown>, pauseMs = 0): () => void {
  let [isRunning, isWanted] = [false, false];
  return async () => {
    isWanted = true;
    if (isRunning) return;
    isRunning = true;
    while (isWanted) {
      isWanted = false;
      await work().catch(console.warn);
      if (pauseMs) await new Promise((wake) => setTimeout(wake, pauseMs));
    }
    isRunning = false;
  };
}
