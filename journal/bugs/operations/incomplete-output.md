# Commands exited with 0 although their output was missing or corrupt

**Found by** independent testing of commands, by a model.

## How it showed
`call` printed an empty line for a response that was cut in its headers. `call`, `status` and `locate` ignored a full disk.
A JVM warning became the first line of an export.

## Cause
`HttpURLConnection` takes the end of the stream for the end of the headers. `System.out` suppresses errors, and a writer
over it cannot see them. The JVM logs to the standard output by default.

## Fix
`NodeHttpClient` refuses a successful response with neither a length nor chunks, for every command. `Main` writes to the
file descriptor itself and checks it after every command, and `call` then prints its request ID. The launcher sends the
JVM's log to the error output. A trailing slash of `httpUrl`, which gave 404, is now dropped in the same client.

## Tests
`CommandOutputTest` (`acceptsNoTruncatedResponse` cuts at every byte), and `LauncherTest` (`failsIfItsOutputCannotBeWritten`,
`writesJvmWarningsToTheErrorOutput`).
