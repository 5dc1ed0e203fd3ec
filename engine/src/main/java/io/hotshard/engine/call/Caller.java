package io.hotshard.engine.call;

import io.hotshard.engine.context.ClientConnection;

/** Where a reply goes. */
public record Caller(ClientConnection connection, int callId) {}
