package io.evenkeel.rest;

import java.io.IOException;
import java.net.URI;
import java.util.stream.Stream;
import org.apache.hc.core5.http.HttpHost;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** OpenSearch's official Java client, set up as its guide shows. */
public record OfficialClient(OpenSearchClient api) implements AutoCloseable {
  public static OfficialClient of(URI... urls) {
    return new OfficialClient(
        new OpenSearchClient(
            ApacheHttpClient5TransportBuilder.builder(
                    Stream.of(urls).map(HttpHost::create).toArray(HttpHost[]::new))
                .setMapper(new JacksonJsonpMapper())
                .setCompressionEnabled(true)
                .build()));
  }

  @Override
  public void close() throws IOException {
    api._transport().close();
  }
}
