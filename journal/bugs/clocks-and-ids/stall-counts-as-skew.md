# Time went back on a lent row after a stall of its owner

**Found by** a model's independent test of the core.

## How it showed
With a borrower's clock 0.8 s ahead and a pause of the owner of 0.35 s, the next call on the returned row saw a time 0.7 s earlier than the borrower had.

## Cause
The owner adopts a peer's time if that is at most 1 s ahead. It compared it with its monotonic time of the previous slice, so the stall counted as skew.

## Fix
The leader updates its monotonic time before it applies link frames. That costs one division for each frame.

## Test
`LentRowTimeTest`
