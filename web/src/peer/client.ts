// Requests to this person's own peer, which is all that the page ever talks to.

import {
  address,
  type Answer,
  type Body,
  type Parameters,
  type Route,
  type Trailing,
} from "./routes";
import type { Kind, Problem as Refusal } from "./types";

const RECONNECT_MS = 400;

function token(): string {
  return localStorage.getItem("token") ?? "";
}

/** Trades a one-time code for the token, which this browser then keeps. */
export async function enter(code: string) {
  localStorage.setItem("token", (await post("enter", { code })).token);
}

/** Opens a sealed home, which also lets this browser in. */
export async function unlock(passphrase: string) {
  localStorage.setItem("token", (await post("unlock", { passphrase })).token);
}

/**
 * Takes any secret out of the address, where a route may follow it. Tideline itself only ever puts
 * a one-time code there; a program that drives a browser may give the token.
 */
export async function enterByAddress() {
  const [, kind, secret, route] = /^#(code|token)=(\w+)\/?(.*)/.exec(location.hash) ?? [];
  if (!kind) return;
  location.replace(`#/${route}`);
  if (kind === "token") localStorage.setItem("token", secret);
  // A spent code is no trouble to a browser that is already in, and any other will ask for one.
  else await enter(secret).catch(console.warn);
}

export class Problem extends Error {
  constructor(
    readonly kind: Kind | "stopped",
    cause: string,
    hint = "",
  ) {
    // A hint that names a command is for people at a terminal.
    const sentences = [cause, hint.includes("`") ? "" : hint].filter(Boolean);
    super(sentences.map((words) => `${words[0].toUpperCase()}${words.slice(1)}.`).join(" "));
  }
}

/** Answers with JSON, a file or nothing, as the route's description says. */
export async function request<T>(method: "GET" | "POST", path: string, body?: unknown): Promise<T> {
  const response = await send(method, path, body);
  const isJson = response.headers.get("content-type") === "application/json";
  return isJson ? response.json() : (response.blob() as Promise<T>);
}

/** At least so many bytes of a file, unless it is shorter. */
export async function startOf(path: string, bytes: number): Promise<Blob> {
  const reader = (await send("GET", path)).body!.getReader();
  let start = new Blob();
  for (let part; start.size < bytes && (part = (await reader.read()).value);)
    start = new Blob([start, part]);
  await reader.cancel();
  return start;
}

async function send(method: string, path: string, body?: unknown): Promise<Response> {
  const isFile = body instanceof Blob;
  const response = await fetch(path, {
    method,
    body: isFile ? body : JSON.stringify(body),
    headers: {
      authorization: `Bearer ${token()}`,
      "content-type": isFile ? "application/octet-stream" : "application/json",
    },
  }).catch(() => {
    throw new Problem("stopped", "Tideline is not running on this computer", "start it again");
  });
  if (!response.ok) {
    const { kind, cause, hint }: Refusal = await response.json();
    throw new Problem(kind, cause, hint);
  }
  return response;
}

export function get<R extends Route<"get">>(
  route: R,
  ...[parameters]: Trailing<Parameters<"get", R>>
): Promise<Answer<"get", R>> {
  return request("GET", address(route, parameters));
}

export function post<R extends Route<"post">>(
  route: R,
  body: Body<"post", R>,
  ...[parameters]: Trailing<Parameters<"post", R>>
): Promise<Answer<"post", R>> {
  return request("POST", address(route, parameters), body);
}

export interface Listener<T> {
  opened?(): void;
  heard(message: T): void;
  closed(): void;
}

/** A WebSocket that comes back by itself. */
export class Line<R extends Route<"get">> {
  private readonly path: string;
  private socket?: WebSocket;
  private hasEnded = false;

  constructor(
    route: R,
    parameters: Parameters<"get", R>,
    private readonly listener: Listener<Answer<"get", R>>,
  ) {
    this.path = address(route, parameters);
    this.connect();
  }

  send(message: Body<"get", R>) {
    if (this.socket?.readyState === WebSocket.OPEN) this.socket.send(JSON.stringify(message));
  }

  end() {
    this.hasEnded = true;
    this.socket?.close();
  }

  private connect() {
    if (this.hasEnded) return;
    const url = new URL(`ws://${location.host}${this.path}`);
    url.searchParams.set("token", token());
    this.socket = new WebSocket(url);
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
      get("identity").then(
        () => this.connect(),
        () => this.connectWhenUp(),
      );
    setTimeout(probe, RECONNECT_MS);
  }
}

/**
 * Makes `work` run one call at a time, with any number of calls meanwhile folded into one more. If
 * there is a pause between calls, it lasts at least as long as the work did.
 */
export function coalesce(work: () => Promise<unknown>, pauseMs = 0): () => void {
  let [isRunning, isWanted] = [false, false];
  return async () => {
    isWanted = true;
    if (isRunning) return;
    isRunning = true;
    while (isWanted) {
      isWanted = false;
      const started = performance.now();
      await work().catch(console.warn);
      const restMs = Math.max(pauseMs, performance.now() - started);
      if (pauseMs) await new Promise((wake) => setTimeout(wake, restMs));
    }
    isRunning = false;
  };
}
