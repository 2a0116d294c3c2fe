package io.evenkeel.rest;

import java.io.IOException;
import java.net.URI;
import org.apache.hc.core5.http.HttpHost;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** OpenSearch's official Java client, set up as its guide shows. */
record OfficialClient(OpenSearchClient api) implements AutoCloseable {
  static OfficialClient of(URI url) {
    return new OfficialClient(
        new OpenSearchClient(
            ApacheHttpClient5TransportBuilder.builder(HttpHost.create(url))
                .setMapper(new JacksonJsonpMapper())
                .setCompressionEnabled(true)
                .build()));
  }

  @Override
  public void close() throws IOException {
    api._transport().close();
  }
}
