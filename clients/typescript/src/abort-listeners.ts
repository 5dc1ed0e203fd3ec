const listenersBySignal = new WeakMap<AbortSignal, Set<() => void>>();

function runListeners(this: AbortSignal): void {
  listenersBySignal.get(this)?.forEach((listener) => listener());
}

/**
 * Runs listener when signal aborts, and returns a function that removes it. All listeners of a signal share one event
 * listener, because Node.js warns of a leak above ten, and scans them for each addition.
 */
export function addAbortListener(signal: AbortSignal, listener: () => void): () => void {
  const listeners = listenersBySignal.get(signal) ?? new Set();
  listenersBySignal.set(signal, listeners.add(listener));
  signal.addEventListener("abort", runListeners);
  return () => {
    listeners.delete(listener);
    if (listeners.size === 0) {
      signal.removeEventListener("abort", runListeners);
    }
  };
}
