# Record codecs

## Problem
Rows, arguments and results are plain records. Each call encodes or decodes about ten of them, and the first calls after
a start matter, so codecs must be fast both warm and cold.

## Options (only the chosen one was built)
- **Reflection** boxes every component and allocates an argument array.
- **Method handle trees** are fast only as constants, and spin many lambda forms at start-up.
- **An annotation processor** costs nothing at run time, but every application's build must configure it.
- **Chosen: one class per record, generated with ASM.** Its methods have no branches, so they need no stack map frames;
  the branches are in a shared superclass. Object components call small value codecs, each from its own call site.

The class is a hidden nestmate, so private records work. A lookup from another class loader cannot define a hidden
class, so for such records a one-method class first supplies a lookup from inside their module.

## Format
Components have no tags, which keeps rows small. Zero bytes decode as null, zero or empty for every type, so a missing
trailing component is decoded from an array of zeros and needs no per-type default. That would also accept truncated
arguments, so argument codecs pad only optional components and reject trailing bytes.

Checking each length against the remaining input does not bound allocation by itself: a list of lists of empty records
allocates quadratically. Nested records therefore need at least one component, and cannot be recursive.

## Measurements
Simple timing loops on a 32-core machine that other jobs were loading, JDK 25:

| Operation | Time |
|---|---|
| Construct, encode and decode the arguments of a best-available purchase | 33 to 38 ns |
| `RequestId.generate()` | 28 to 30 ns |
| Load the ticketing catalog in a new JVM, with no AOT cache | 119 to 159 ms |
