package io.evenkeel.tools.client;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that talks to a cluster: a picocli mixin. */
public final class ClientOptions {
  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      defaultValue = "${env:EVENKEEL_URL:-http://127.0.0.1:9200}",
      description = "Routers to use in turn. Default: EVENKEEL_URL, or http://127.0.0.1:9200.")
  private List<URI> urls = List.of();

  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      defaultValue = "${env:EVENKEEL_CREDENTIALS}",
      description = "A file that holds user:password. Default: EVENKEEL_CREDENTIALS.")
  private @Nullable Path credentials;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      defaultValue = "${env:EVENKEEL_CA}",
      description = "The certificate authority to trust for HTTPS, as PEM. Default: EVENKEEL_CA.")
  private @Nullable Path authority;

  public Endpoint endpoint() {
    return Endpoint.of(urls, credentials, authority);
  }

  /** A new client, which the caller closes. */
  public ClusterClient connect() {
    return ClusterClient.wary(endpoint());
  }
}
