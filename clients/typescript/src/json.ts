import { types } from "node:util";
import { parse, parseNumberAndBigInt, stringify, type NumberStringifier } from "lossless-json";

/** Such a number may already be rounded. With an exponent, a double accepts it and an integer field refuses it. */
const UNSAFE_INTEGER_FORMAT: NumberStringifier = {
  test: (value) => Number.isInteger(value) && !Number.isSafeInteger(value),
  stringify: (value) => (value as number).toExponential(),
};

/** A double keeps its sign, and an integer field reads it as 0. */
const NEGATIVE_ZERO_FORMAT: NumberStringifier = { test: (value) => Object.is(value, -0), stringify: () => "-0" };

/** The default, null, would silently drop an optional field such as a price limit. Only a double accepts "NaN". */
function replaceNonFiniteValue(value: unknown): unknown {
  return typeof value === "number" && !Number.isFinite(value) ? String(value) : value;
}

/** Returns the value to send for a field. Throws if JSON would change or drop it. */
function convertValue(this: unknown, key: string, source: unknown): unknown {
  if (types.isDate(source) && Number.isNaN(source.getTime())) {
    throw new RangeError(`field ${key} is an invalid Date`);
  }
  if (types.isUint8Array(source)) {
    return Buffer.from(source.buffer, source.byteOffset, source.byteLength).toString("base64");
  }
  const value =
    isObject(source) && !ArrayBuffer.isView(source) && typeof source.toJSON === "function"
      ? (source as { toJSON(): unknown }).toJSON()
      : source;
  if (types.isBoxedPrimitive(value) && !(types.isNumberObject(value) && !Number.isFinite(value.valueOf()))) {
    return convertValue.call(this, key, (value as object).valueOf());
  }
  if (!hasJsonForm(value, Array.isArray(this))) {
    throw new TypeError(`field ${key} has type ${getTypeName(value)}, which JSON would change or drop`);
  }
  if (isObject(value) && !Array.isArray(value) && hasInheritedField(value)) {
    throw new TypeError(`field ${key} has a getter or an inherited property, which JSON would drop`);
  }
  return replaceNonFiniteValue(value);
}

/** An undefined property is an absent field, but an undefined element would become null. */
function hasJsonForm(value: unknown, isElement: boolean): boolean {
  if (isObject(value)) {
    return Array.isArray(value) || (getTypeName(value) === "Object" && !(Symbol.iterator in value));
  }
  return value === undefined ? !isElement : typeof value !== "function" && typeof value !== "symbol";
}

/** JSON has only own properties, so it would drop the getter of a class, or a default from Object.create. */
function hasInheritedField(value: object): boolean {
  const prototype = Object.getPrototypeOf(value) as object | null;
  if (prototype === null || prototype === Object.prototype) {
    return false;
  }
  return (
    Object.entries(Object.getOwnPropertyDescriptors(prototype)).some(
      ([name, property]) => name !== "__proto__" && typeof property.value !== "function",
    ) || hasInheritedField(prototype)
  );
}

function getTypeName(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

export function formatJson(value: object): string {
  return stringify(value, convertValue, undefined, [UNSAFE_INTEGER_FORMAT, NEGATIVE_ZERO_FORMAT]) ?? "null";
}

/** Integers become bigints. The server writes every double with a decimal point, so doubles become numbers. */
export function parseJson(text: string): unknown {
  return parse(text, null, parseNumberAndBigInt);
}

export function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null;
}
