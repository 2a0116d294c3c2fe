package io.evenkeel.store;

/** Names one request to one group, the same on every retry. The router's number is random. */
public record RequestId(long router, long number) {}
