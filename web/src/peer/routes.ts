// What each route of the API takes and answers, looked up in the generated `types.ts`. A request
// that names no real route, or that misreads its answer, does not compile.

import type { paths } from "./types";

type Method = "get" | "post";

/** The routes that have a method, written without the `prefix` with which they begin. */
export type Route<M extends Method, Prefix extends string = ""> = {
  [Path in keyof paths]: paths[Path][M] extends object
    ? Path extends `/api/${Prefix}${infer Rest}`
      ? Rest
      : never
    : never;
}[keyof paths];

type Operation<M extends Method, R extends string> = paths[`/api/${R}` & keyof paths][M];

type Content<Message> = Message extends { content: infer Types }
  ? Types extends { "application/json": infer Json }
    ? Json
    : Blob
  : undefined;

/** What is posted to a route, or for a WebSocket each message that is sent. */
export type Body<M extends Method, R extends string> =
  Operation<M, R> extends { requestBody?: infer Message }
    ? [Message] extends [undefined]
      ? undefined
      : Content<NonNullable<Message>>
    : never;

/** What a route answers, or for a WebSocket each message that is received. */
export type Answer<M extends Method, R extends string> =
  Operation<M, R> extends { responses: infer Responses }
    ? Content<Responses[Exclude<keyof Responses, "default">]>
    : never;

type Group<Fields> = [NonNullable<Fields>] extends [never] ? unknown : NonNullable<Fields>;

/** The parameters of a route's path and of its query, together. */
export type Parameters<M extends Method, R extends string> =
  Operation<M, R> extends { parameters: { path?: infer Path; query?: infer Query } }
    ? Group<Path> & Group<Query>
    : never;

/** A last argument that may be left out if it has no required field. */
export type Trailing<Fields> = {} extends Fields ? [fields?: Fields] : [fields: Fields];

/** Puts each parameter in its place in the route, or in the query if it has none there. */
export function address(route: string, parameters: unknown = {}): string {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters as object)) {
    if (route.includes(`{${name}}`)) route = route.replace(`{${name}}`, encodeURIComponent(value));
    else if (value !== undefined) query.set(name, value);
  }
  return `/api/${route}${query.size ? `?${query}` : ""}`;
}

/** For the end of a `switch`: it does not compile while some variant has no case. */
export function unhandled(variant: never): never {
  throw new Error(
    `The peer sent something that this page does not know: ${JSON.stringify(variant)}`,
  );
}
