package io.hotshard.engine.execution;

import io.hotshard.engine.ClientConnection;

/** Where a reply goes. */
record Caller(ClientConnection connection, int callId, long arrivalNs) {}
