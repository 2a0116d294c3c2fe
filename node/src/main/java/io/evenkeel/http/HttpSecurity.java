package io.evenkeel.http;

import java.nio.file.Path;

/**
 * The files that turn on HTTPS and credentials.
 *
 * @param certificate the PEM certificate chain shown to clients
 * @param key its PKCS #8 private key, as PEM
 * @param credentials a file written by {@link Credentials#create}
 */
public record HttpSecurity(Path certificate, Path key, Path credentials) {}
