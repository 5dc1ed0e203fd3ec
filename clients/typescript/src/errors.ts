/** NOT_APPLIED: the call had no effect and will have none. UNKNOWN: a retry or cancelRequest with its ID finds out. */
export type Outcome = "NOT_APPLIED" | "UNKNOWN";

/** The errors of the HTTP API, and CANCELLED for an aborted signal or a closed client. */
export type ErrorCode =
  | "INVALID_ARGUMENT"
  | "INVALID_REQUEST_ID"
  | "UNAUTHENTICATED"
  | "PERMISSION_DENIED"
  | "UNKNOWN_FUNCTION"
  | "TOO_LARGE"
  | "REQUEST_ID_CONFLICT"
  | "REQUEST_EXPIRED"
  | "REQUEST_CANCELLED"
  | "OVERLOADED"
  | "UNAVAILABLE"
  | "TIMEOUT"
  | "FUNCTION_FAILED"
  | "COMMIT_MISSING"
  | "COMMIT_LOST"
  | "CURSOR_EXPIRED"
  | "HISTORY_LOST"
  | "FUNCTION_PAUSED"
  | "NOT_FOUND"
  | "METHOD_NOT_ALLOWED"
  | "INTERNAL_ERROR"
  | "CANCELLED";

/** A call that has no result. A business rejection is a result, not an error. */
export class HotshardError extends Error {
  override readonly name = "HotshardError";

  constructor(
    readonly code: ErrorCode,
    readonly outcome: Outcome,
    readonly requestId: string,
    detail: string,
  ) {
    super(`${code} (${outcome}): ${detail}`);
  }
}

export function getErrorMessage(error: unknown): string {
  // A connection to a name with several addresses fails with an AggregateError, whose own message is empty.
  if (error instanceof AggregateError) {
    return error.errors.map(getErrorMessage).join("; ");
  }
  return error instanceof Error ? error.message : String(error);
}
