export type { Change, ChangeFeedOptions, ChangePage, RangeReset, RowChange } from "./change-feed.js";
export {
  HotshardClient,
  type CallOptions,
  type Cancellation,
  type ClientOptions,
  type FunctionSignature,
} from "./client.js";
export { readClusterFile, type ClusterConfig } from "./cluster.js";
export { HotshardError, type ErrorCode, type Outcome } from "./errors.js";
export { createRequestId, deriveRequestId } from "./request-id.js";
export type { Ticketing } from "./ticketing.js";
export type { WatchOptions } from "./watch.js";
