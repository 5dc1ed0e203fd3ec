# `export` wrote what an overridden accessor returns

**Found by** independent testing of clients, by a model.

## How it showed
A record masked an IBAN in its accessor. Both kinds of export wrote the masked value, and exited with 0.

## Cause
`RecordAccess` called accessors, whereas the binary codecs and HTTP results read fields.

## Fix
`RecordAccess` reads the fields.

## Tests
`RecordJsonTest.writesFieldsAndNotWhatAccessorsReturn`.
