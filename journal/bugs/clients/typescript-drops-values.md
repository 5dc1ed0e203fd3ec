# The TypeScript client changed or dropped arguments that JSON cannot represent

**Found by** a review of the client, by a model.

**Symptom.** A `Map` or `Set` was sent as `{}`, a boxed NaN as `null`, and a function not at all. An optional field, such as a
price limit, was then silently absent.

**Cause.** `formatJson` checked only primitive numbers and dates.

**Fix.** It accepts primitives, arrays, ordinary objects and what their `toJSON` returns, and throws a `TypeError` that names
the field for anything else. It costs a type test for each value.

**Test.** `units.test.ts`: "refuses a value that JSON would change or drop".
