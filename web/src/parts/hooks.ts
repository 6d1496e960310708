// Waiting for the peer, from a component.

import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { coalesce } from "../peer/client";

export interface Answer<T> {
  value?: T;
  failure?: string;
  /** Whether it answers an earlier question than the one now being asked. */
  isStale: boolean;
}

/** Asks again whenever `inputs` change: one question at a time, and always the latest. */
export function useAnswer<T>(question: () => Promise<T>, inputs: unknown[]): Answer<T> {
  const current = useMemo(() => question, inputs);
  const latest = useRef(current);
  latest.current = current;
  const [answer, setAnswer] = useState<{ to?: unknown; value?: T; failure?: string }>({});
  const refresh = useMemo(
    () =>
      coalesce(() => {
        const to = latest.current;
        return to().then(
          (value) => setAnswer({ to, value }),
          ({ message }) => setAnswer({ to, failure: message }),
        );
      }),
    [],
  );
  useEffect(() => void refresh(), [current]);
  return { ...answer, isStale: answer.to !== current };
}

/** Runs what the user asked for, and remembers why it failed. */
export function useAction() {
  const [{ isBusy, failure }, setState] = useState({ isBusy: false, failure: "" });
  async function run(work: () => Promise<unknown>) {
    if (isBusy) return;
    setState({ isBusy: true, failure: "" });
    const failure = await work().then(
      () => "",
      ({ message }) => message,
    );
    setState({ isBusy: false, failure });
  }
  return { isBusy, failure, run };
}

/** A number that goes up after every `periodMs`. */
export function useTicks(periodMs: number): number {
  const [ticks, setTicks] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTicks((before) => before + 1), periodMs);
    return () => clearInterval(timer);
  }, []);
  return ticks;
}

/**
 * A number, and a hook that has it go up after a pause if `isDue`, once for each `occasion`. A page that is
 * hidden waits until it is shown.
 */
export function useRetries(usualPauseMs: number) {
  const [tries, setTries] = useState(0);
  function useRetry(isDue: boolean | undefined, occasion: unknown, pauseMs = usualPauseMs) {
    useEffect(() => {
      if (!isDue) return;
      const retry = () => setTries((before) => before + 1);
      const whenShown = () =>
        document.hidden
          ? document.addEventListener("visibilitychange", retry, { once: true })
          : retry();
      const timer = setTimeout(whenShown, pauseMs);
      return () => {
        clearTimeout(timer);
        document.removeEventListener("visibilitychange", retry);
      };
    }, [isDue, occasion]);
  }
  return [tries, useRetry] as const;
}
