package io.evenkeel.http;

import org.jspecify.annotations.Nullable;

/**
 * Where a router listens for clients.
 *
 * @param port 0 picks a free one
 * @param security without it, the host must be a loopback address
 */
public record HttpSettings(String host, int port, @Nullable HttpSecurity security) {}
