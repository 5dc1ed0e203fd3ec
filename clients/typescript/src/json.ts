import { parse, parseNumberAndBigInt, stringify, type NumberStringifier } from "lossless-json";

/** Such a number may already be rounded. With an exponent, a double accepts it and an integer field refuses it. */
const UNSAFE_INTEGER_FORMAT: NumberStringifier = {
  test: (value) => Number.isInteger(value) && !Number.isSafeInteger(value),
  stringify: (value) => (value as number).toExponential(),
};

/** A double keeps its sign, and an integer field reads it as 0. */
const NEGATIVE_ZERO_FORMAT: NumberStringifier = { test: (value) => Object.is(value, -0), stringify: () => "-0" };

/** The default, null, would silently drop an optional field such as a price limit. Only a double accepts "NaN". */
function replaceNonFiniteValue(key: string, value: unknown): unknown {
  if (value instanceof Date && Number.isNaN(value.getTime())) {
    throw new RangeError(`field ${key} is an invalid Date`);
  }
  return typeof value === "number" && !Number.isFinite(value) ? String(value) : value;
}

export function formatJson(value: object): string {
  return stringify(value, replaceNonFiniteValue, undefined, [UNSAFE_INTEGER_FORMAT, NEGATIVE_ZERO_FORMAT]) ?? "null";
}

/** Integers become bigints. The server writes every double with a decimal point, so doubles become numbers. */
export function parseJson(text: string): unknown {
  return parse(text, null, parseNumberAndBigInt);
}

export function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null;
}
