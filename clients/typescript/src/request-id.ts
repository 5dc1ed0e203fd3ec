import { createHash, randomUUID } from "node:crypto";
import { stringify, validate, version } from "uuid";

const MAX_TIMESTAMP_MS = 2 ** 48 - 1;

/** Returns a new UUIDv7 with the current time. */
export function createRequestId(): string {
  // After its version digit, a UUIDv4 has the layout of a UUIDv7. randomUUID buffers entropy, unlike the uuid package.
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

/**
 * Returns an ID that depends only on the parameters, so that any process can retry the request that a business object
 * stands for without having stored the ID. It equals the Java client's `RequestId.derive`.
 */
export function deriveRequestId(creationTimeMs: number, businessKey: string): string {
  if (!Number.isInteger(creationTimeMs) || creationTimeMs < 0 || creationTimeMs > MAX_TIMESTAMP_MS) {
    throw new RangeError(`creationTimeMs=${creationTimeMs} is not an integer in 0..${MAX_TIMESTAMP_MS}`);
  }
  if (/\p{Surrogate}/u.test(businessKey)) {
    throw new RangeError("businessKey contains an unpaired surrogate");
  }
  const digest = createHash("sha256").update(businessKey).digest();
  const bytes = Buffer.alloc(16);
  bytes.writeUIntBE(creationTimeMs, 0, 6);
  bytes.writeUInt16BE(0x7000 | (digest.readUInt16BE(2) & 0xfff), 6);
  bytes.writeBigUInt64BE((1n << 63n) | (digest.readBigUInt64BE(4) >> 2n), 8);
  return stringify(bytes);
}

export function isRequestId(text: string): boolean {
  return validate(text) && version(text) === 7;
}
