# Idle connections without a token made a node close valid ones

**Found by** a model's independent test of tokens and admission.

## How it showed
With 110 connections that held incomplete request heads, all 50 valid calls with heads above 2 KiB were reset. The [limit of input without a token](input-without-a-token.md) had introduced it; no release has it.

## Cause
`InputLimit` closed the connection that had grown last, so the holders excluded every newcomer. A head above the first read of 2 KiB is always incomplete once.

## Fix
The limit closes the connections that have held input for the longest time. Those that hold more than an ordinary head can, 32 KiB, close first.

## Cost
A connection that holds over 2 KiB of input takes a lock when that amount changes.

## Tests
`RequestClassTest.servesSplitHeadDespiteIncompleteHeadsWithoutToken`
